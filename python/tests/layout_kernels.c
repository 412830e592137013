/* The kernels of layout_model.py. */
#include <stdlib.h>
#include <stencil.h>
#include <string.h>

enum { TRACERS = 2, LEVELS = 3, ROWS = 24, COLUMNS = 30 };

#define AT2(...) STENCIL_AT2(double, __VA_ARGS__)
#define AT3(...) STENCIL_AT3(double, __VA_ARGS__)
#define AT4(...) STENCIL_AT4(double, __VA_ARGS__)
#define FOR(i, from, to) for (int64_t i = (from); i < (to); i++)

/* A copy of an array with its margins. Free its `stored`. */
static stencil_array copy(stencil_array a) {
  size_t bytes = sizeof(double) * a.stride[0] * (a.shape[0] + 2 * a.margin[0]);
  char *stored = memcpy(malloc(bytes), a.stored, bytes);
  a.data = stored + ((char *)a.data - (char *)a.stored);
  a.stored = stored;
  return a;
}

static int64_t clip(int64_t at, int64_t cells) { return at < 0 ? 0 : at < cells ? at : cells - 1; }

static void contribute(stencil_task *task, int reduction, stencil_array a) {
  double *terms = malloc(sizeof(double) * a.shape[0] * a.shape[1] * a.shape[2]), *next = terms;
  FOR(i, 0, a.shape[0]) FOR(j, 0, a.shape[1]) FOR(k, 0, a.shape[2]) *next++ = AT3(a, i, j, k);
  stencil_shape_terms(task, a.shape, 3);
  stencil_contribute_all(task, reduction, terms, next - terms);
  free(terms);
}

int bounds(stencil_task *task) {
  stencil_array t = stencil_write(task, 1, STENCIL_F64, 4), old = copy(t);
  int64_t wraps = stencil_integer(task, 2), ny = t.shape[2], nx = t.shape[3];
  FOR(n, 0, TRACERS) FOR(k, 0, LEVELS) FOR(j, -2, ny + 2) FOR(i, -2, nx + 2) {
    int64_t y = clip(t.origin[2] + j, ROWS) - t.origin[2];
    int64_t x = wraps ? i : clip(t.origin[3] + i, COLUMNS) - t.origin[3];
    AT4(t, n, k, j, i) =
        j < 0 || j >= ny || i < 0 || i >= nx
            ? 0.25 * AT4(old, n, k, j, i) + 0.5 * AT4(old, n, k, y, x)
            : 0.5 * AT4(old, n, k, j, i) +
                  0.25 * (AT4(old, n, k, j - 2, i + 2) + AT4(old, n, k, j + 2, i - 1));
  }
  free(old.stored);
  return STENCIL_OK;
}

int accelerate(stencil_task *task) {
  stencil_array u = stencil_write(task, 0, STENCIL_F64, 3), v = stencil_write(task, 1, STENCIL_F64, 3);
  stencil_array t = stencil_read(task, 2, STENCIL_F64, 4), h = stencil_read(task, 3, STENCIL_F64, 2);
  FOR(k, 0, LEVELS) FOR(j, 0, u.shape[1]) FOR(i, 0, u.shape[2])
    AT3(u, k, j, i) = 0.5 * AT3(u, k, j, i) + (AT4(t, 0, k, j, i) - AT4(t, 1, k, j, i - 1));
  FOR(j, 0, v.shape[0]) FOR(k, 0, LEVELS) FOR(i, 0, v.shape[2])
    AT3(v, j, k, i) = 0.5 * AT3(v, j, k, i) + (AT2(h, j, i) - AT2(h, j - 1, i));
  return STENCIL_OK;
}

int transport(stencil_task *task) {
  stencil_array flux = stencil_write(task, 0, STENCIL_F64, 3);
  stencil_array u = stencil_read(task, 1, STENCIL_F64, 3), v = stencil_read(task, 2, STENCIL_F64, 3);
  int64_t ny = flux.shape[1], nx = flux.shape[2];
  FOR(k, 0, LEVELS) FOR(j, -1, ny + 1) FOR(i, -1, nx + 1)
    AT3(flux, k, j, i) = AT3(u, k, j, i + 1) - AT3(u, k, j, i);
  stencil_array ring = copy(flux);
  FOR(k, 0, LEVELS) FOR(j, 0, ny) FOR(i, 0, nx)
    AT3(flux, k, j, i) = 0.125 * (AT3(ring, k, j - 1, i - 1) + AT3(ring, k, j + 1, i + 1)) +
                         0.0625 * (AT3(v, j + 3, k, i) - AT3(v, j - 2, k, i + 2));
  free(ring.stored);
  return STENCIL_OK;
}

int surface(stencil_task *task) {
  stencil_array h = stencil_write(task, 0, STENCIL_F64, 2), flux = stencil_read(task, 1, STENCIL_F64, 3);
  stencil_array u = stencil_read(task, 2, STENCIL_F64, 3), v = stencil_read(task, 3, STENCIL_F64, 3);
  double *terms = malloc(sizeof(double) * h.shape[0] * h.shape[1]), *next = terms;
  FOR(j, 0, h.shape[0]) FOR(i, 0, h.shape[1]) {
    double inflow = AT3(flux, 0, j, i) + AT3(flux, LEVELS - 1, j, i) + AT3(u, 1, j, i + 1);
    *next++ = AT2(h, j, i) = 0.5 * AT2(h, j, i) + 0.125 * (inflow + AT3(v, j + 1, 2, i));
  }
  stencil_shape_terms(task, h.shape, 2);
  stencil_contribute_all(task, 0, terms, next - terms);
  free(terms);
  contribute(task, 1, flux);
  contribute(task, 2, u);
  contribute(task, 3, v);
  return STENCIL_OK;
}
