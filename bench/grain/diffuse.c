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
