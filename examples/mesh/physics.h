/* Diffusion between the nodes of a mesh. The Stencil kernel and the MPI program share it. */
#include <stdint.h>

/* Each of the first `nodes` rows of `near` has `width` rows of `t`, or fewer and then -1. */
static inline void diffuse_nodes(double *restrict next, const double *restrict t, const int32_t *near,
                                 int64_t nodes, int64_t width, int64_t levels) {
  for (int64_t i = 0; i < nodes; i++, next += levels, near += width) {
    const double *here = t + i * levels;
    for (int64_t k = 0; k < levels; k++) next[k] = here[k];
    for (int64_t n = 0; n < width && near[n] >= 0; n++)
      for (int64_t k = 0; k < levels; k++) next[k] += 0.1 * (t[near[n] * levels + k] - here[k]);
  }
}
