/* The audit's MPI model: ranks STEPS SALT MICROSECONDS. The last only slows it down.
 * What it prints and writes is the same under any MPI, except for the file `order`, which depends on
 * the order of a sum and of the messages that MPI_ANY_SOURCE took. */
#include <fcntl.h>
#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/stat.h>
#include <unistd.h>

#define CELLS 4096
#define WORD MPI_UNSIGNED_LONG
#define WORLD MPI_COMM_WORLD
#define MUST(call) ((call) ? (void)0 : (perror(#call), (void)MPI_Abort(WORLD, 9)))

typedef unsigned long word;

static int rank, size;

static word mix(word x) { return (x ^ x >> 29) * 0x9E3779B97F4A7C15ul; }

/* The result lasts for one more call. */
static const char *named(const char *kind, int owner, int step) {
  static char names[2][64];
  static int turn;
  snprintf(names[turn ^= 1], sizeof *names, "%s-%d-%d", kind, owner, step);
  return names[turn];
}

static void put(const char *name, const char *mode, word value) {
  FILE *file = fopen(name, mode);
  MUST(file && fprintf(file, "%lu\n", value) > 0 && fclose(file) == 0);
}

static word get(const char *name) {
  word value;
  FILE *file = fopen(name, "r");
  MUST(file && fscanf(file, "%lu", &value) == 1 && fclose(file) == 0);
  return value;
}

static void exchange_and_step(word *cells, word drift) {
  int left = (rank + size - 1) % size, right = (rank + 1) % size;
  word *old = malloc((CELLS + 2) * sizeof *old);
  MPI_Request requests[2];
  MPI_Irecv(old, 1, WORD, left, 1, WORLD, requests);
  MPI_Isend(cells + CELLS - 1, 1, WORD, right, 1, WORLD, requests + 1);
  MPI_Sendrecv(cells, 1, WORD, left, 2, old + CELLS + 1, 1, WORD, right, 2, WORLD, MPI_STATUS_IGNORE);
  memcpy(old + 1, cells, CELLS * sizeof *old);
  MPI_Waitall(2, requests, MPI_STATUSES_IGNORE);
  for (int i = 0; i < CELLS; i++) cells[i] = mix(3 * old[i] + old[i + 1] + 5 * old[i + 2] + drift);
  free(old);
}

/* Carries state from step to step in files. One of them is made by a rank and removed by the next. */
static word read_files(int step) {
  int left = (rank + size - 1) % size;
  word carried = get(named("baton", left, step - 1)) + 3 * get(named("latest", rank, 0)) + 5 * get(named("last", rank, 0));
  MUST(remove(named("baton", left, step - 1)) == 0);
  return carried;
}

static word write_files(int step, const word *cells, FILE *history, int tallies) {
  word tally = 0;
  put(named("baton", rank, step), "wx", cells[1]);
  put(named("last", rank, 0), "w", cells[2] >> step % 50);
  put(named("next", rank, 0), "w", cells[3]);
  MUST(rename(named("next", rank, 0), named("latest", rank, 0)) == 0);
  put(named("log", rank, 0), "a", cells[4]);
  fprintf(history, "%d %lu\n", step, cells[5]);
  if (step % size == rank) put("turns", "a", cells[6]);
  if (step % 40 == 39) {
    MUST(rename(named("log", rank, 0), named("old/log", rank, step)) == 0);
    MUST(chmod(named("old/log", rank, step), 0440) == 0);
  }
  MUST(pread(tallies, &tally, sizeof tally, rank * sizeof tally) >= 0);
  tally = 3 * tally + cells[7];
  MUST(pwrite(tallies, &tally, sizeof tally, rank * sizeof tally) == sizeof tally);
  return tally;
}

/* One rank collects a word from each of the others, in any order. */
static word collect(int root, word mine, word *order) {
  word results[2] = {0, *order};
  if (rank != root) MPI_Send(&mine, 1, WORD, root, 3, WORLD);
  for (int left = size - 1; rank == root && left; left--) {
    MPI_Status status;
    MPI_Recv(&mine, 1, WORD, MPI_ANY_SOURCE, 3, WORLD, &status);
    results[0] += mix(mine + status.MPI_SOURCE);
    results[1] = mix(results[1] + status.MPI_SOURCE);
  }
  MPI_Bcast(results, 2, WORD, root, WORLD);
  *order = results[1];
  return results[0];
}

int main(int argc, char **argv) {
  static word cells[CELLS];
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(WORLD, &rank);
  MPI_Comm_size(WORLD, &size);
  int steps = atoi(argv[1]), microseconds = atoi(argv[3]);
  word drift = 0, order = 0;
  MPI_Comm half;
  MPI_Comm_split(WORLD, rank % 2, rank, &half);
  umask(022);
  MUST(rank || mkdir("old", 0750) == 0);
  FILE *history = fopen(named("history", rank, 0), "w");
  int tallies = open("tallies", O_RDWR | O_CREAT, 0644);
  MUST(history && tallies >= 0);
  for (int i = 0; i < CELLS; i++) cells[i] = mix(atol(argv[2]) + rank * CELLS + i);
  for (int step = 0; step < steps; step++) {
    word most, tally;
    double term, sum;
    exchange_and_step(cells, drift + (step ? read_files(step) : 0));
    if (microseconds) usleep(rank == step / 50 % size ? microseconds : microseconds / 4);
    tally = write_files(step, cells, history, tallies) >> 8;
    MPI_Allreduce(&tally, &most, 1, WORD, MPI_MAX, half);
    MPI_Allreduce(&most, &drift, 1, WORD, MPI_SUM, WORLD);
    if (step % 10 == 0) {
      drift += collect(step / 10 % size, cells[8], &order);
      term = cells[9] / 7.0;
      MPI_Reduce(&term, &sum, 1, MPI_DOUBLE, MPI_SUM, 0, WORLD);
      if (rank == 0) put("order", "a", order + (word)(sum / size));
    }
    if (step % 3 == 0) printf("rank %d step %d %lx\n", rank, step, cells[0]);
    if (step % 6 == 0) fflush(stdout);
  }
  MUST(fwrite(cells, sizeof cells, 1, history) == 1); /* Left for the exit to flush. */
  printf("rank %d done\n", rank);
  return MPI_Finalize();
}
