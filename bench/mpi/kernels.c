/* physics.h as Stencil kernels. */
#include <stencil.h>

#include "physics.h"

#define READ(arg, axes) ((double *)stencil_read(task, arg, STENCIL_F64, axes).data)
#define WRITE(arg, axes) ((double *)stencil_write(task, arg, STENCIL_F64, axes).data)

/* The task's cells, from an argument of one level. */
static rectangle cells(stencil_task *task, int arg) {
  stencil_array a = stencil_read(task, arg, STENCIL_F64, 2);
  return (rectangle){a.shape[0], a.shape[1], a.origin[0], a.origin[1]};
}

static int reduce(stencil_task *task, double term) {
  stencil_contribute(task, 0, term);
  return STENCIL_OK;
}

int fill_field(stencil_task *task) {
  int levels = stencil_integer(task, 2), seed = stencil_integer(task, 3);
  fill(cells(task, 1), WRITE(0, levels > 1 ? 3 : 2), levels, READ(1, 2), seed, stencil_real(task, 4));
  return STENCIL_OK;
}

int digest_field(stencil_task *task) {
  int levels = stencil_integer(task, 2);
  int64_t sum = digest(cells(task, 1), READ(0, levels > 1 ? 3 : 2), levels, READ(1, 2));
  stencil_contribute_i64(task, 0, &sum, 1);
  return STENCIL_OK;
}

int advect_tracers(stencil_task *task) {
  double *next[TRACERS], *tracers[TRACERS];
  for (int t = 0; t < TRACERS; t++) next[t] = WRITE(3 + t, 3), tracers[t] = READ(3 + TRACERS + t, 3);
  advect(cells(task, 0), next, tracers, READ(1, 3), READ(2, 3), READ(0, 2));
  return STENCIL_OK;
}

int mix_tracers(stencil_task *task) {
  double *tracers[TRACERS];
  for (int t = 0; t < TRACERS; t++) tracers[t] = WRITE(1 + t, 3);
  mix(cells(task, 0), tracers, READ(0, 2));
  return STENCIL_OK;
}

int react_tracers(stencil_task *task) {
  double *tracers[TRACERS];
  for (int t = 0; t < TRACERS; t++) tracers[t] = WRITE(1 + t, 3);
  react(cells(task, 0), tracers, READ(0, 2));
  return STENCIL_OK;
}

int accelerate_flow(stencil_task *task) {
  double *tracers[TRACERS];
  for (int t = 0; t < TRACERS; t++) tracers[t] = READ(3 + t, 3);
  accelerate(cells(task, 0), WRITE(1, 3), WRITE(2, 3), tracers, READ(0, 2));
  return STENCIL_OK;
}

int cg_apply(stencil_task *task) {
  return reduce(task, apply(cells(task, 1), WRITE(0, 2), READ(1, 2)));
}

int cg_descend(stencil_task *task) {
  double alpha = stencil_real(task, 4);
  return reduce(task, descend(cells(task, 2), WRITE(0, 2), WRITE(1, 2), READ(2, 2), READ(3, 2), alpha));
}

int cg_redirect(stencil_task *task) {
  redirect(cells(task, 1), WRITE(0, 2), READ(1, 2), stencil_real(task, 2));
  return STENCIL_OK;
}
