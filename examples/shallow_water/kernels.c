/* Shallow water on a C grid: u[j][i] is on the east face of cell (j, i), and v[j][i] on its north face.
 * Land, and all beyond the grid's walls, has a depth of zero. */
#include <stencil.h>

#define READ(arg) stencil_read(task, arg, STENCIL_F64, 2)
#define WRITE(arg) stencil_write(task, arg, STENCIL_F64, 2)
#define FOR_CELLS(a) \
  for (int64_t j = 0; j < (a).shape[0]; j++) \
    for (int64_t i = 0; i < (a).shape[1]; i++)
/* The item that lies `dj` rows and `di` columns from the loop's cell. */
#define AT(a, dj, di) STENCIL_AT2(double, a, j + (dj), i + (di))

static const double GRAVITY = 9.81, CORIOLIS = 1e-4, DRAG = 5e-5, WIND = 1e-4;

/* The depth of the face between two cells. */
static double sill(double a, double b) { return a < b ? a : b; }

/* The slow terms: the accelerations by advection, rotation and wind. */
int slow_terms(stencil_task *task) {
  stencil_array du = WRITE(0), dv = WRITE(1), u = READ(2), v = READ(3), depth = READ(4);
  double dx = stencil_real(task, 5);
#define CARRIED(a, east, north) \
  (((east) * (AT(a, 0, -1) - AT(a, 0, 1)) + (north) * (AT(a, -1, 0) - AT(a, 1, 0))) / (2 * dx))
  FOR_CELLS(du) {
    double v_at_u = (AT(v, 0, 0) + AT(v, 0, 1) + AT(v, -1, 0) + AT(v, -1, 1)) / 4;
    double u_at_v = (AT(u, 0, 0) + AT(u, 1, 0) + AT(u, 0, -1) + AT(u, 1, -1)) / 4;
    AT(du, 0, 0) = CARRIED(u, AT(u, 0, 0), v_at_u) + CORIOLIS * v_at_u + WIND / (1 + AT(depth, 0, 0));
    AT(dv, 0, 0) = CARRIED(v, u_at_v, AT(v, 0, 0)) - CORIOLIS * u_at_v;
  }
  return STENCIL_OK;
}

/* The first half of a fast step: the surface rises where the flow converges. */
int raise_surface(stencil_task *task) {
  stencil_array eta = WRITE(0), u = READ(1), v = READ(2), depth = READ(3);
  double dt_per_dx = stencil_real(task, 4);
  FOR_CELLS(eta) {
    double here = AT(depth, 0, 0);
    double east = sill(here, AT(depth, 0, 1)) * AT(u, 0, 0) - sill(here, AT(depth, 0, -1)) * AT(u, 0, -1);
    double north = sill(here, AT(depth, 1, 0)) * AT(v, 0, 0) - sill(here, AT(depth, -1, 0)) * AT(v, -1, 0);
    AT(eta, 0, 0) -= dt_per_dx * (east + north);
  }
  return STENCIL_OK;
}

/* The second half: the new slope and the slow terms push the flow against drag, except through a coast. */
int push_flow(stencil_task *task) {
  stencil_array u = WRITE(0), v = WRITE(1), eta = READ(2), depth = READ(3), du = READ(4), dv = READ(5);
  double dt = stencil_real(task, 6), pull = GRAVITY / stencil_real(task, 7), kept = 1 - DRAG * dt;
  FOR_CELLS(u) {
    double east = kept * AT(u, 0, 0) + dt * (AT(du, 0, 0) - pull * (AT(eta, 0, 1) - AT(eta, 0, 0)));
    double north = kept * AT(v, 0, 0) + dt * (AT(dv, 0, 0) - pull * (AT(eta, 1, 0) - AT(eta, 0, 0)));
    AT(u, 0, 0) = sill(AT(depth, 0, 0), AT(depth, 0, 1)) > 0 ? east : 0;
    AT(v, 0, 0) = sill(AT(depth, 0, 0), AT(depth, 1, 0)) > 0 ? north : 0;
  }
  return STENCIL_OK;
}
