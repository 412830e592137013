// A memory-bound kernel: seven-point diffusion of a field with levels, by a coefficient field.
#include <stencil.h>

int diffuse(stencil_task *task) {
  stencil_array out = stencil_write(task, 0, STENCIL_F64, 3);
  stencil_array u = stencil_read(task, 1, STENCIL_F64, 3), rate = stencil_read(task, 2, STENCIL_F64, 3);
  int64_t levels = u.shape[2], row = u.stride[0];
  for (int64_t i = 0; i < out.shape[0]; i++)
    for (int64_t j = 0; j < out.shape[1]; j++) {
      const double *c = &STENCIL_AT3(double, u, i, j, 0), *r = &STENCIL_AT3(double, rate, i, j, 0);
      double *restrict next = &STENCIL_AT3(double, out, i, j, 0);
      for (int64_t k = 1; k < levels - 1; k++) {
        double around = c[k - row] + c[k + row] + c[k - levels] + c[k + levels] + c[k - 1] + c[k + 1];
        next[k] = c[k] + r[k] * (around - 6 * c[k]);
      }
    }
  return STENCIL_OK;
}

// The same, with a reaction that makes the first 64 rows and columns about 20 times as costly.
int react(stencil_task *task) {
  diffuse(task);
  stencil_array out = stencil_write(task, 0, STENCIL_F64, 3);
  for (int64_t i = 0; i < out.shape[0] && out.origin[0] + i < 64; i++)
    for (int64_t j = 0; j < out.shape[1] && out.origin[1] + j < 64; j++) {
      double *column = &STENCIL_AT3(double, out, i, j, 0);
      for (int round = 0; round < 40; round++)
        for (int64_t k = 0; k < out.shape[2]; k++) column[k] /= 1 + column[k] / 1024;
    }
  return STENCIL_OK;
}
