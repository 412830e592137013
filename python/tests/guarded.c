/* Kernels that misuse their arrays, or only seem to. Each takes an output and an input, and then the
 * iteration in which it acts. */
#include <fcntl.h>
#include <omp.h>
#include <pthread.h>
#include <signal.h>
#include <stencil.h>
#include <stdio.h>
#include <string.h>
#include <sys/wait.h>
#include <unistd.h>

#define KERNEL(name)                                                                   \
  static void name##_act(stencil_task *task, volatile double *out, volatile double *in, int64_t n); \
  int name(stencil_task *task) {                                                       \
    stencil_array out = stencil_write(task, 0, STENCIL_F64, 1);                        \
    stencil_array in = stencil_read(task, 1, STENCIL_F64, 1);                          \
    int64_t when = stencil_integer(task, 2);                                           \
    if (when < 0 || when == task->iteration) name##_act(task, out.data, in.data, in.shape[0]); \
    return STENCIL_OK;                                                                 \
  }                                                                                    \
  static void name##_act(stencil_task *task, volatile double *out, volatile double *in, int64_t n)

static void *add_one(void *item) {
  *(double *)item += 1;
  return NULL;
}

KERNEL(adds) { in[n - 1] += 1; }
KERNEL(clears) { memset((void *)in, 0, n * sizeof *in); }
KERNEL(stores_back) { in[0] = in[0], out[0] += in[0]; }
KERNEL(stores_back_slowly) { in[0] = in[0], usleep(300000); }
KERNEL(adds_slowly) { usleep(100000), in[0] += 1; }
KERNEL(overruns) { out[n] = 0; }
KERNEL(underruns) { out[-1] += 1; }
KERNEL(copies_too_much) { out[n] = in[n]; }
KERNEL(crashes) { *(volatile int *)0 = 1; }

KERNEL(adds_in_a_thread) {
  pthread_t thread;
  pthread_create(&thread, NULL, add_one, (void *)in);
  pthread_join(thread, NULL);
}

KERNEL(adds_in_a_team) {
  omp_set_max_active_levels(1);
#pragma omp parallel for num_threads(4)
  for (int i = 0; i < 4; i++) in[i * (n - 1) / 3] += i;
}

KERNEL(reads_a_file) {
  int file = open("/dev/zero", O_RDONLY);
  if (read(file, (void *)in, sizeof *in)) close(file);
}

KERNEL(forks) {
  int status;
  if (fork() == 0) {
    int has_inputs = in[0] == 1;
    in[0] = out[0] = 99;
    _exit(!has_inputs);
  }
  wait(&status);
  out[0] += status;
}

KERNEL(installs_a_handler) { signal(SIGSEGV, SIG_DFL); }

/* Its last output is the next task's input, if the driver swaps them. */
KERNEL(keeps_its_output) {
  static volatile double *kept;
  if (kept == in || (kept && kept != out)) *kept += 1;
  kept = out;
}

/* It sets its output to whether its input is in memory that cannot be written. */
KERNEL(asks_for_access) {
  char line[4200], access[5];
  unsigned long start, end, at = (unsigned long)in;
  FILE *maps = fopen("/proc/self/maps", "r");
  while (fgets(line, sizeof line, maps))
    if (sscanf(line, "%lx-%lx %4s", &start, &end, access) == 3 && start <= at && at < end)
      out[0] = access[1] != 'w';
  fclose(maps);
}

int adds_to_a_halo(stencil_task *task) {
  stencil_array got = stencil_halo(task, 0, 0, STENCIL_F64, 1);
  if (task->iteration == 37) STENCIL_AT1(double, got, 0) += 1;
  return STENCIL_OK;
}

int overruns_a_list(stencil_task *task) {
  for (int64_t n = 1; n < 5000; n *= 3) {
    stencil_resize(task, 0, n);
    stencil_array list = stencil_write(task, 0, STENCIL_F64, 1);
    STENCIL_AT1(double, list, n == stencil_integer(task, 1) ? n : n - 1) = 1;
  }
  return STENCIL_OK;
}
