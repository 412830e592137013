/* Kernels for any order of three axes. Their last two arguments say which axes are the grid's. */
#include <stencil.h>

#define ROW(a, i, j) (&STENCIL_AT3(double, a, i, j, 0))
#define EACH_ROW(a)                        \
  for (int64_t i = 0; i < a.shape[0]; i++) \
    for (int64_t j = 0; j < a.shape[1]; j++)

int start(stencil_task *task) {
  stencil_array t = stencil_write(task, 0, STENCIL_F64, 3);
  int64_t y = stencil_integer(task, 1), x = stencil_integer(task, 2);
  EACH_ROW(t) for (int64_t k = 0; k < t.shape[2]; k++) {
    int64_t at[] = {t.origin[0] + i, t.origin[1] + j, t.origin[2] + k};
    ROW(t, i, j)[k] = (at[y] * 7 + at[x] * 3 + at[3 - y - x]) % 11;
  }
  return STENCIL_OK;
}

int smooth(stencil_task *task) {
  stencil_array a = stencil_write(task, 0, STENCIL_F64, 3), t = stencil_read(task, 1, STENCIL_F64, 3);
  int64_t y = t.stride[stencil_integer(task, 2)], x = t.stride[stencil_integer(task, 3)];
  EACH_ROW(a) {
    double *restrict to = ROW(a, i, j), *restrict from = ROW(t, i, j);
    for (int64_t k = 0; k < a.shape[2]; k++)
      to[k] = 0.25 * (from[k - y] + from[k + y] + from[k - x] + from[k + x]);
  }
  return STENCIL_OK;
}

int relax(stencil_task *task) {
  stencil_array a = stencil_write(task, 0, STENCIL_F64, 3), b = stencil_read(task, 1, STENCIL_F64, 3);
  EACH_ROW(a) {
    double *restrict to = ROW(a, i, j), *restrict from = ROW(b, i, j);
    for (int64_t k = 0; k < a.shape[2]; k++) to[k] = 0.5 * (to[k] + from[k]);
  }
  return STENCIL_OK;
}
