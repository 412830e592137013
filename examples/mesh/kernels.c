#include <stencil.h>

#include "physics.h"

int diffuse(stencil_task *task) {
  stencil_array next = stencil_write(task, 0, STENCIL_F64, 2), t = stencil_read(task, 1, STENCIL_F64, 2);
  stencil_array near = stencil_read(task, 2, STENCIL_I32, 2);
  diffuse_nodes(next.data, t.data, near.data, near.shape[0], near.shape[1], t.shape[1]);
  return STENCIL_OK;
}
