/* The kernel of uneven.py. It mixes its halos into its state, and passes a declared time. */
#include <math.h>
#include <stencil.h>
#include <sys/prctl.h>
#include <time.h>
#include <unistd.h>

static double now_us(clockid_t clock) {
  struct timespec now;
  clock_gettime(clock, &now);
  return now.tv_sec * 1e6 + now.tv_nsec / 1e3;
}

static void pass(double us, int spins) {
  if (spins) {
    double end = now_us(CLOCK_THREAD_CPUTIME_ID) + us;
    while (now_us(CLOCK_THREAD_CPUTIME_ID) < end) {
    }
  } else if (us > 0) {
    prctl(PR_SET_TIMERSLACK, 1);
    nanosleep(&(struct timespec){(time_t)(us / 1e6), (long)(fmod(us, 1e6) * 1e3)}, 0);
  }
}

/* Arguments: the state, its halos, a table of times in microseconds, the entry to use, whether to
 * spin, whether to contribute to a reduction, and a process that is slowed threefold, from when
 * and until when. The last is unused, and makes the launch wait for a reduction. */
int stage(stencil_task *task) {
  uint64_t *own = stencil_write(task, 0, STENCIL_U64, 1).data;
  for (int nth = 0; nth < stencil_neighbours(task, 1); nth++)
    own[0] += 3 * STENCIL_AT1(uint64_t, stencil_halo(task, 1, nth, STENCIL_U64, 1), 0);
  own[0] = own[0] * 0x94D049BB133111EBu + task->partition + 1;
  stencil_array times = stencil_read(task, 2, STENCIL_F64, 1);
  double us = STENCIL_AT1(double, times, stencil_integer(task, 3));
  double now = now_us(CLOCK_REALTIME) / 1e6;
  int is_victim = getpid() == stencil_integer(task, 6);
  if (is_victim && stencil_real(task, 7) <= now && now < stencil_real(task, 8)) us *= 3;
  pass(us, stencil_integer(task, 4));
  if (stencil_integer(task, 5)) stencil_contribute(task, 0, 1);
  return STENCIL_OK;
}

/* Makes a field take up memory. */
int touch(stencil_task *task) {
  stencil_array field = stencil_write(task, 0, STENCIL_F64, 1);
  for (int64_t i = 0; i < field.shape[0]; i++) STENCIL_AT1(double, field, i) = i;
  return STENCIL_OK;
}
