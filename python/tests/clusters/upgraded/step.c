#include <stencil.h>

int step(stencil_task *task) {
  stencil_array u = stencil_write(task, 0, STENCIL_F64, 2);
  for (int64_t i = 0; i < u.shape[0]; i++)
    for (int64_t j = 0; j < u.shape[1]; j++)
      stencil_contribute(task, 0, STENCIL_AT2(double, u, i, j) += 1);
  return STENCIL_OK;
}
