#include <dlfcn.h>
#include <stdio.h>
#include <stdlib.h>
#include <stencil.h>

int c_shift(stencil_task *task) {
  stencil_array out = stencil_write(task, 0, STENCIL_F64, 2), u = stencil_read(task, 1, STENCIL_F64, 2);
  for (int64_t i = 0; i < out.shape[0]; i++)
    for (int64_t j = 0; j < out.shape[1]; j++) {
      double moved = STENCIL_AT2(double, u, i - 1, j) + stencil_real(task, 2) * STENCIL_AT2(double, u, i, j + 1);
      STENCIL_AT2(double, out, i, j) = moved + stencil_integer(task, 3) * (u.origin[1] + j);
      stencil_contribute(task, 0, moved);
    }
  return STENCIL_OK;
}

int c_send(stencil_task *task) {
  for (int nth = 0; nth < stencil_neighbours(task, 0); nth++) {
    int32_t message[] = {task->partition, stencil_reader(task, 0, nth, NULL)};
    stencil_send(task, 0, nth, message, sizeof message);
  }
  return STENCIL_OK;
}

int c_receive(stencil_task *task) {
  stencil_resize(task, 0, stencil_neighbours(task, 1));
  stencil_array list = stencil_write(task, 0, STENCIL_I32, 1);
  for (int nth = 0; nth < list.shape[0]; nth++) {
    stencil_array got = stencil_halo(task, 1, nth, STENCIL_I32, 1);
    STENCIL_AT1(int32_t, list, nth) = 100 * got.neighbour + 10 * STENCIL_AT1(int32_t, got, 0) + STENCIL_AT1(int32_t, got, 1);
  }
  return STENCIL_OK;
}

int c_print(stencil_task *task) {
  printf("hello from C\n");
  return STENCIL_OK;
}

int returns_zero(stencil_task *task) { return 0; }

int gives_up(stencil_task *task) {
  stencil_fail(task, "the ice has melted");
  return STENCIL_OK;
}

int scribbles(stencil_task *task) {
  STENCIL_AT2(double, stencil_read(task, 0, STENCIL_F64, 2), 0, 0) += 1;
  return STENCIL_OK;
}

int scribbles_late(stencil_task *task) {
  return task->iteration == 37 ? scribbles(task) : STENCIL_OK;
}

int scribbles_on_a_halo(stencil_task *task) {
  stencil_array got = stencil_halo(task, 0, 0, STENCIL_F64, 1);
  STENCIL_AT1(double, got, 0) += 1;
  return STENCIL_OK;
}

int crashes(stencil_task *task) {
  if (task->partition == 1) *(volatile int *)0 = 1;
  return STENCIL_OK;
}

/* As a system library would, this calls the real exit, and not Stencil's replacement. */
int exits(stencil_task *task) {
  void (*real_exit)(int) = (void (*)(int))dlsym(dlopen(NULL, RTLD_LAZY), "exit");
  if (task->partition == 1) real_exit(0);
  return STENCIL_OK;
}

int hangs(stencil_task *task) {
  printf("hanging\n");
  for (volatile int forever = 1; forever;) {
  }
  return STENCIL_OK;
}

int c_send_three_bytes(stencil_task *task) {
  if (stencil_neighbours(task, 0)) stencil_send(task, 0, 0, "abc", 3);
  return STENCIL_OK;
}

int c_draw(stencil_task *task) {
  stencil_array own = stencil_write(task, 0, STENCIL_F64, 1), shared = stencil_write(task, 1, STENCIL_F64, 1);
  stencil_array noise = stencil_read(task, 3, STENCIL_F64, 1);
  stencil_random(task, 2, own.data, 1);
  stencil_random(task, 2, (double *)own.data + 1, own.shape[0] - 1);
  for (int64_t i = 0; i < shared.shape[0]; i++) STENCIL_AT1(double, shared, i) = STENCIL_AT1(double, noise, i);
  return STENCIL_OK;
}

int c_draw_normal(stencil_task *task) {
  stencil_array u = stencil_write(task, 0, STENCIL_F64, 1);
  stencil_random_normal(task, 1, u.data, u.shape[0]);
  return STENCIL_OK;
}

int c_add_integers(stencil_task *task) {
  stencil_array u = stencil_read(task, 0, STENCIL_I64, 1);
  int64_t offset = stencil_integer(task, 1);
  stencil_contribute_i64(task, 0, u.data, u.shape[0]);
  stencil_contribute_i64(task, 1, &offset, 1);
  return STENCIL_OK;
}

/* Sums weights[level] * u by level and by band, and counts the cells of each band. */
int c_by_band(stencil_task *task) {
  stencil_array u = stencil_read(task, 0, STENCIL_F64, 3), band = stencil_read(task, 1, STENCIL_I32, 2);
  stencil_array weights = stencil_read(task, 2, STENCIL_F64, 1);
  int64_t cells = u.shape[0] * u.shape[1], ones[cells];
  double terms[cells];
  int bins[cells];
  for (int level = 0; level < weights.shape[0]; level++) {
    for (int64_t n = 0; n < cells; n++) {
      int64_t j = n / u.shape[1], i = n % u.shape[1];
      terms[n] = STENCIL_AT1(double, weights, level) * STENCIL_AT3(double, u, j, i, level);
      bins[n] = STENCIL_AT2(int32_t, band, j, i), ones[n] = 1;
    }
    stencil_shape_terms(task, band.shape, 2);
    stencil_contribute_binned(task, 0, terms, cells, &level, 1);
    stencil_shape_terms(task, band.shape, 2);
    stencil_contribute_binned(task, 1, terms, cells, bins, cells);
  }
  stencil_shape_terms(task, band.shape, 2);
  stencil_contribute_binned_i64(task, 2, ones, cells, bins, cells);
  return STENCIL_OK;
}
