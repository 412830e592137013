/* The kernels of tracers.py: advection and diffusion on columns of 40 levels.
 *
 * A step reads six arrays and writes four, with a dozen operations an item, so memory bounds it. */
#include <stencil.h>
#include <stdlib.h>
#include <string.h>

/* No level reads another, so a build may take just LEVELS of them, from FIRST_LEVEL on. */
enum { TRACERS = 4 };

#define EACH_SEA_CELL(sea)                     \
  for (int64_t i = 0; i < sea.shape[0]; i++)   \
    for (int64_t j = 0; j < sea.shape[1]; j++) \
      if (STENCIL_AT2(uint8_t, sea, i, j))
#define COLUMN(field) (&STENCIL_AT3(double, field, i, j, 0))

static uint64_t scramble(uint64_t z) {
  z = (z ^ z >> 30) * 0xBF58476D1CE4E5B9u;
  z = (z ^ z >> 27) * 0x94D049BB133111EBu;
  return z ^ z >> 31;
}

static uint64_t item_key(stencil_array sea, int64_t i, int64_t j, int level) {
  return scramble((sea.origin[0] + i) << 32 | (sea.origin[1] + j) << 8 | (FIRST_LEVEL + level));
}

/* Arguments: the mask, a field, a seed and `low`. Gives each sea item a number in [low, low + 1). */
int fill(stencil_task *task) {
  stencil_array sea = stencil_read(task, 0, STENCIL_U8, 2);
  stencil_array field = stencil_write(task, 1, STENCIL_F64, 3);
  uint64_t seed = stencil_integer(task, 2);
  double low = stencil_real(task, 3);
  EACH_SEA_CELL(sea) for (int k = 0; k < LEVELS; k++) {
    COLUMN(field)[k] = low + (scramble(item_key(sea, i, j, k) + seed) >> 11) * 0x1p-53;
  }
  return STENCIL_OK;
}

static inline void advect_column(double *restrict next, const double *restrict c,
                                 const double *restrict u, const double *restrict v, int64_t row) {
  for (int k = 0; k < LEVELS; k++) {
    double west = c[k - LEVELS], east = c[k + LEVELS], south = c[k - row], north = c[k + row];
    double carried = u[k] * (east - west) + v[k] * (north - south);
    next[k] = c[k] + 0.125 * (west + east + south + north - 4 * c[k] - carried);
  }
}

/* Arguments: the mask, two velocities, the tracers to write, and the tracers to read with halos. */
int advect(stencil_task *task) {
  stencil_array sea = stencil_read(task, 0, STENCIL_U8, 2), next[TRACERS], now[TRACERS];
  stencil_array u = stencil_read(task, 1, STENCIL_F64, 3);
  stencil_array v = stencil_read(task, 2, STENCIL_F64, 3);
  for (int t = 0; t < TRACERS; t++) {
    next[t] = stencil_write(task, 3 + t, STENCIL_F64, 3);
    now[t] = stencil_read(task, 3 + TRACERS + t, STENCIL_F64, 3);
  }
  EACH_SEA_CELL(sea) for (int t = 0; t < TRACERS; t++) {
    advect_column(COLUMN(next[t]), COLUMN(now[t]), COLUMN(u), COLUMN(v), now[t].stride[0]);
  }
  return STENCIL_OK;
}

/* Arguments: the mask and a field. Adds up 20-bit hashes of every item of the field at sea. A double
 * holds that sum exactly. Each cell is one term, so that the sum does not depend on the tiles. */
int digest(stencil_task *task) {
  stencil_array sea = stencil_read(task, 0, STENCIL_U8, 2);
  stencil_array field = stencil_read(task, 1, STENCIL_F64, 3);
  double *terms = calloc(sea.shape[0] * sea.shape[1], sizeof *terms);
  if (!terms) stencil_fail(task, "out of memory");
  EACH_SEA_CELL(sea) for (int k = 0; k < LEVELS; k++) {
    uint64_t bits;
    memcpy(&bits, &COLUMN(field)[k], sizeof bits);
    terms[i * sea.shape[1] + j] += scramble(bits ^ item_key(sea, i, j, k)) >> 44;
  }
  stencil_shape_terms(task, sea.shape, 2);
  stencil_grid_axes(task, (int[]){0, 1}, 2);
  stencil_contribute_all(task, 0, terms, sea.shape[0] * sea.shape[1]);
  free(terms);
  return STENCIL_OK;
}
