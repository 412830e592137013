/* physics.h under MPI: one block for each rank, and one message to each neighbour in a step.
 *
 *     rival advection|stages|solver ROWS COLUMNS RANK_ROWS RANK_COLUMNS WARM_UP STEPS SEA_FILE
 *
 * SEA_FILE has a byte for each cell. It prints the seconds that STEPS took, and the digest. */
#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/mman.h>

#include "physics.h"

static MPI_Comm grid;
static MPI_Op add_wide;
static MPI_Datatype wide;
static rectangle own;
static int neighbours[4], warm_up, steps; /* Below and above on the first axis, then the second. */
static double *sea, *outgoing[4], *incoming[4], began, seconds;

/* Zeros that begin on a cache line and lie in huge pages, as Stencil's fields do. */
static double *allocate(size_t items) {
  enum { LINE = 64, HUGE_PAGE = 2 << 20 };
  static uintptr_t next;
  if (!next) {
    size_t room = (size_t)16 << 30;
    void *mapped = mmap(0, room, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE, -1, 0);
    if (mapped == MAP_FAILED) MPI_Abort(MPI_COMM_WORLD, 2);
    madvise(mapped, room, MADV_HUGEPAGE);
    next = ((uintptr_t)mapped + HUGE_PAGE - 1) / HUGE_PAGE * HUGE_PAGE;
  }
  double *start = (double *)next;
  next += (items * sizeof(double) + LINE - 1) / LINE * LINE;
  return start;
}

static double *field(int levels) {
  return allocate((own.rows + 2) * (own.columns + 2) * levels) + (own.columns + 3) * levels;
}

/* Copies the edges on one side into `packed`, or else `packed` into the margins there. */
static int copy_side(double **fields, int count, int levels, int side, double *packed, int unpacks) {
  int64_t row = (own.columns + 2) * levels, last = (side < 2 ? own.rows : own.columns) - 1;
  int64_t start = (side % 2 ? last + unpacks : -unpacks) * (side < 2 ? row : levels);
  int64_t runs = side < 2 ? 1 : own.rows, items = side < 2 ? own.columns * levels : levels;
  for (int f = 0; f < count; f++)
    for (int64_t run = 0; run < runs; run++, packed += items) {
      double *cells = fields[f] + start + run * row;
      memcpy(unpacks ? cells : packed, unpacks ? packed : cells, items * sizeof(double));
    }
  return count * runs * items;
}

static void exchange(double **fields, int count, int levels) {
  MPI_Request receives[4], sends[4];
  for (int side = 0; side < 4; side++) {
    int items = count * levels * (side < 2 ? own.columns : own.rows);
    MPI_Irecv(incoming[side], items, MPI_DOUBLE, neighbours[side], side ^ 1, grid, &receives[side]);
  }
  for (int side = 0; side < 4; side++) {
    int items = copy_side(fields, count, levels, side, outgoing[side], 0);
    MPI_Isend(outgoing[side], items, MPI_DOUBLE, neighbours[side], side, grid, &sends[side]);
  }
  for (int left = 4, side; left > 0; left--) {
    MPI_Waitany(4, receives, &side, MPI_STATUS_IGNORE);
    if (side == MPI_UNDEFINED) break;
    if (neighbours[side] != MPI_PROC_NULL) copy_side(fields, count, levels, side, incoming[side], 1);
  }
  MPI_Waitall(4, sends, MPI_STATUSES_IGNORE);
}

static void add_wide_terms(void *terms, void *sums, int *count, MPI_Datatype *type) {
  _Float128 term, sum;
  memcpy(&term, terms, sizeof term), memcpy(&sum, sums, sizeof sum);
  sum += term;
  memcpy(sums, &sum, sizeof sum);
}

/* With 113 bits, a few terms of like size add up exactly, which gives Stencil's bits. */
static double total(double term) {
  _Float128 sum = term;
  MPI_Allreduce(MPI_IN_PLACE, &sum, 1, wide, add_wide, grid);
  return sum;
}

/* Whether there is such a step. It also times those after the warm-up. */
static int goes_on(int step) {
  if (step == warm_up || step == warm_up + steps) {
    MPI_Barrier(grid);
    seconds = MPI_Wtime() - began, began = MPI_Wtime();
  }
  return step < warm_up + steps;
}

/* With `has_stages`, each step also runs the three stages that need no exchange. */
static double advection(int has_stages) {
  double *tracers[2][TRACERS], *u = field(LEVELS), *v = field(LEVELS), sum = 0;
  fill(own, u, LEVELS, sea, TRACERS, -0.5), fill(own, v, LEVELS, sea, TRACERS + 1, -0.5);
  for (int t = 0; t < TRACERS; t++) {
    tracers[0][t] = field(LEVELS), tracers[1][t] = field(LEVELS);
    fill(own, tracers[0][t], LEVELS, sea, t, 1);
  }
  int step = 0;
  for (; goes_on(step); step++) {
    exchange(tracers[step % 2], TRACERS, LEVELS);
    double **next = tracers[1 - step % 2];
    advect(own, next, tracers[step % 2], u, v, sea);
    if (has_stages) mix(own, next, sea), react(own, next, sea), accelerate(own, u, v, next, sea);
  }
  for (int t = 0; t < TRACERS; t++) sum += total(digest(own, tracers[step % 2][t], LEVELS, sea));
  return sum;
}

static double solver(void) {
  double *x = field(1), *residual = field(1), *p = field(1), *q = field(1);
  fill(own, residual, 1, sea, 0, 0), fill(own, p, 1, sea, 0, 0);
  double error = total(descend(own, x, residual, p, q, 0));
  for (int step = 0; goes_on(step); step++) {
    exchange(&p, 1, 1);
    double alpha = error / total(apply(own, q, p));
    double left = total(descend(own, x, residual, p, q, alpha));
    redirect(own, p, residual, left / error);
    error = left;
  }
  return total(digest(own, x, 1, sea));
}

int main(int count, char **args) {
  MPI_Init(&count, &args);
  if (count != 9) MPI_Abort(MPI_COMM_WORLD, 2);
  int is_advection = strcmp(args[1], "solver") != 0, periodic[] = {is_advection, is_advection};
  int rows = atoi(args[2]), columns = atoi(args[3]), ranks[] = {atoi(args[4]), atoi(args[5])};
  int rank, place[2];
  warm_up = atoi(args[6]), steps = atoi(args[7]);
  MPI_Cart_create(MPI_COMM_WORLD, 2, ranks, periodic, 0, &grid);
  MPI_Comm_rank(grid, &rank), MPI_Cart_coords(grid, rank, 2, place);
  MPI_Cart_shift(grid, 0, 1, &neighbours[0], &neighbours[1]);
  MPI_Cart_shift(grid, 1, 1, &neighbours[2], &neighbours[3]);
  MPI_Type_contiguous(sizeof(_Float128), MPI_BYTE, &wide), MPI_Type_commit(&wide);
  MPI_Op_create(add_wide_terms, 1, &add_wide);

  own.rows = rows / ranks[0], own.columns = columns / ranks[1];
  own.first_row = place[0] * own.rows, own.first_column = place[1] * own.columns;
  for (int side = 0; side < 4; side++) {
    size_t items = TRACERS * LEVELS * (own.rows + own.columns);
    outgoing[side] = allocate(items), incoming[side] = allocate(items);
  }
  char *map = malloc((size_t)rows * columns);
  FILE *file = fopen(args[8], "rb");
  if (!file || fread(map, columns, rows, file) != (size_t)rows) MPI_Abort(grid, 2);
  sea = field(1);
  EACH_CELL(own) sea[at] = map[(own.first_row + i) * columns + own.first_column + j];

  double answer = is_advection ? advection(!strcmp(args[1], "stages")) : solver();
  if (rank == 0) printf("%.9f %.0f\n", seconds, answer);
  return MPI_Finalize();
}
