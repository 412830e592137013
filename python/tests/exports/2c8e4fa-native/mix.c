#include <stencil.h>

int mix(stencil_task *task) {
  stencil_array new = stencil_write(task, 0, STENCIL_F64, 2), old = stencil_read(task, 1, STENCIL_F64, 2);
  for (int64_t i = 0; i < new.shape[0]; i++)
    for (int64_t j = 0; j < new.shape[1]; j++)
      STENCIL_AT2(double, new, i, j) = STENCIL_AT2(double, old, i - 1, j) + STENCIL_AT2(double, old, i, j + 1);
  return STENCIL_OK;
}
