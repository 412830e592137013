/* The kernels of the Python benchmarks. */
#include <stencil.h>
#include <time.h>

static uint64_t scramble(uint64_t z) {
  z += 0x9E3779B97F4A7C15u;
  z = (z ^ z >> 30) * 0xBF58476D1CE4E5B9u;
  z = (z ^ z >> 27) * 0x94D049BB133111EBu;
  return z ^ z >> 31;
}

static double thread_us(void) {
  struct timespec now;
  clock_gettime(CLOCK_THREAD_CPUTIME_ID, &now);
  return now.tv_sec * 1e6 + now.tv_nsec / 1e3;
}

int nothing(stencil_task *task) { return STENCIL_OK; }

int one(stencil_task *task) {
  stencil_contribute(task, 0, 1);
  return STENCIL_OK;
}

/* The ring, with the same digest as `stencil bench ring`. */

int ring_start(stencil_task *task) {
  stencil_array block = stencil_write(task, 0, STENCIL_U64, 1);
  for (int64_t i = 0; i < block.shape[0]; i++)
    STENCIL_AT1(uint64_t, block, i) = scramble(((uint64_t)task->partition << 32) + i);
  return STENCIL_OK;
}

int ring_stage(stencil_task *task) {
  static const int west_east_north_south[] = {1, 2, 0, 3};
  stencil_array block = stencil_write(task, 0, STENCIL_U64, 1);
  uint64_t *own = block.data;
  uint64_t param = scramble((1ull << 63) + task->iteration) + stencil_integer(task, 2);
  for (int64_t i = 0; i < block.shape[0]; i++) own[i] ^= param;
  for (int side = 0; side < 4; side++) {
    const uint64_t *other = stencil_halo(task, 1, west_east_north_south[side], STENCIL_U64, 1).data;
    for (int64_t i = 0; i < block.shape[0]; i++) own[i] = own[i] * 0x94D049BB133111EBu + other[i];
  }
  for (int64_t i = 0; i < block.shape[0]; i++) own[i] ^= own[i] >> 29;
  double end = thread_us() + stencil_real(task, 3);
  while (thread_us() < end) {
  }
  return STENCIL_OK;
}

/* Conjugate gradients for Poisson's equation. */

#define EACH_CELL(a)                       \
  for (int64_t i = 0; i < a.shape[0]; i++) \
    for (int64_t j = 0; j < a.shape[1]; j++)
#define AT(a, i, j) STENCIL_AT2(double, a, i, j)

int begin(stencil_task *task) {
  stencil_array r = stencil_write(task, 0, STENCIL_F64, 2), p = stencil_write(task, 1, STENCIL_F64, 2);
  EACH_CELL(r) AT(r, i, j) = AT(p, i, j) = 1;
  stencil_contribute(task, 0, r.shape[0] * r.shape[1]);
  return STENCIL_OK;
}

int apply(stencil_task *task) {
  stencil_array q = stencil_write(task, 0, STENCIL_F64, 2), p = stencil_read(task, 1, STENCIL_F64, 2);
  double sum = 0;
  EACH_CELL(q) {
    AT(q, i, j) = 4 * AT(p, i, j) - AT(p, i - 1, j) - AT(p, i + 1, j) - AT(p, i, j - 1) - AT(p, i, j + 1);
    sum += AT(p, i, j) * AT(q, i, j);
  }
  stencil_contribute(task, 0, sum);
  return STENCIL_OK;
}

int descend(stencil_task *task) {
  stencil_array x = stencil_write(task, 0, STENCIL_F64, 2), r = stencil_write(task, 1, STENCIL_F64, 2);
  stencil_array p = stencil_read(task, 2, STENCIL_F64, 2), q = stencil_read(task, 3, STENCIL_F64, 2);
  double alpha = stencil_real(task, 4), sum = 0;
  EACH_CELL(x) {
    AT(x, i, j) += alpha * AT(p, i, j);
    AT(r, i, j) -= alpha * AT(q, i, j);
    sum += AT(r, i, j) * AT(r, i, j);
  }
  stencil_contribute(task, 0, sum);
  return STENCIL_OK;
}

int redirect(stencil_task *task) {
  stencil_array p = stencil_write(task, 0, STENCIL_F64, 2), r = stencil_read(task, 1, STENCIL_F64, 2);
  double beta = stencil_real(task, 2);
  EACH_CELL(p) AT(p, i, j) = AT(r, i, j) + beta * AT(p, i, j);
  return STENCIL_OK;
}

int five_points(stencil_task *task) {
  stencil_array new = stencil_write(task, 0, STENCIL_F64, 2), u = stencil_read(task, 1, STENCIL_F64, 2);
  for (int64_t i = 0; i < new.shape[0]; i++)
    for (int64_t j = 0; j < new.shape[1]; j++)
      STENCIL_AT2(double, new, i, j) =
          (STENCIL_AT2(double, u, i - 1, j) + STENCIL_AT2(double, u, i + 1, j) +
           STENCIL_AT2(double, u, i, j - 1) + STENCIL_AT2(double, u, i, j + 1)) / 4;
  return STENCIL_OK;
}
