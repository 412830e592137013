/* The arithmetic that both sides of compare.py run, on one rectangle of a grid.
 *
 * Every array is row-major with a margin of one cell, and is given by its first interior item. */
#include <stdint.h>
#include <string.h>

enum { LEVELS = 40, TRACERS = 4 };

typedef struct {
  int64_t rows, columns, first_row, first_column;
} rectangle;

/* `at` is the cell's index in an array of one level. */
#define EACH_CELL(r)                   \
  for (int64_t i = 0; i < r.rows; i++) \
    for (int64_t j = 0, at = i * (r.columns + 2); j < r.columns; j++, at++)

static uint64_t scramble(uint64_t z) {
  z = (z ^ z >> 30) * 0xBF58476D1CE4E5B9u;
  z = (z ^ z >> 27) * 0x94D049BB133111EBu;
  return z ^ z >> 31;
}

static uint64_t item_key(rectangle r, int64_t i, int64_t j, int level, int seed) {
  return scramble((r.first_row + i) << 40 | (r.first_column + j) << 16 | level << 8 | (seed + 1));
}

/* Gives each sea cell a number in [low, low + 1) that depends on its global index and the seed. */
static void fill(rectangle r, double *field, int levels, const double *sea, int seed, double low) {
  EACH_CELL(r) for (int k = 0; k < levels && sea[at]; k++) {
    field[at * levels + k] = low + (item_key(r, i, j, k, seed) >> 11) * 0x1p-53;
  }
}

/* A sum of 24-bit hashes of the sea cells. It is an integer, so the order of addition is free. */
static double digest(rectangle r, const double *field, int levels, const double *sea) {
  uint64_t sum = 0, bits;
  EACH_CELL(r) for (int k = 0; k < levels && sea[at]; k++) {
    memcpy(&bits, &field[at * levels + k], sizeof bits);
    sum += scramble(bits ^ item_key(r, i, j, k, 0)) >> 40;
  }
  return sum;
}

static inline void advect_column(double *restrict next, const double *restrict c,
                                 const double *restrict u, const double *restrict v, int64_t row) {
  for (int k = 0; k < LEVELS; k++) {
    double west = c[k - LEVELS], east = c[k + LEVELS], south = c[k - row], north = c[k + row];
    double carried = u[k] * (east - west) + v[k] * (north - south);
    next[k] = c[k] + 0.125 * (west + east + south + north - 4 * c[k] - carried);
  }
  for (int k = 1; k < LEVELS - 1; k++) next[k] += 0.0625 * (c[k - 1] - c[k]);
}

/* One step of advection and diffusion of every tracer. Land costs nothing, and stays zero. */
__attribute__((noinline)) static void advect(rectangle r, double *const *next,
                                             double *const *tracers, const double *u,
                                             const double *v, const double *sea) {
  EACH_CELL(r) for (int t = 0; t < TRACERS && sea[at]; t++) {
    int64_t top = at * LEVELS;
    advect_column(next[t] + top, tracers[t] + top, u + top, v + top, (r.columns + 2) * LEVELS);
  }
}

/* The three stages of a round of conjugate gradients for Poisson's equation. */

__attribute__((noinline)) static double apply(rectangle r, double *restrict q, const double *p) {
  double sum = 0;
  EACH_CELL(r) {
    q[at] = 4 * p[at] - p[at - 1] - p[at + 1] - p[at - r.columns - 2] - p[at + r.columns + 2];
    sum += p[at] * q[at];
  }
  return sum;
}

__attribute__((noinline)) static double descend(rectangle r, double *restrict x,
                                                double *restrict residual, const double *p,
                                                const double *q, double alpha) {
  double sum = 0;
  EACH_CELL(r) {
    x[at] += alpha * p[at];
    residual[at] -= alpha * q[at];
    sum += residual[at] * residual[at];
  }
  return sum;
}

__attribute__((noinline)) static void redirect(rectangle r, double *restrict p,
                                               const double *residual, double beta) {
  EACH_CELL(r) p[at] = residual[at] + beta * p[at];
}
