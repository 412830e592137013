/* `diffusion.py` under MPI: mpi_diffusion MESH LEVELS STEPS RESULT. `bench/mpi/mesh.py` runs both.
 *
 * MESH holds 32-bit integers: the number of nodes, the width of their table of neighbours, that
 * table, and the rank of each node. A rank receives only the nodes that it reads. */
#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>

#include "physics.h"

static int32_t *read_integers(FILE *file, size_t count) {
  int32_t *items = malloc(count * sizeof *items);
  if (!file || fread(items, sizeof *items, count, file) != count) MPI_Abort(MPI_COMM_WORLD, 2);
  return items;
}

static int *starts_of(const int *counts, int ranks) {
  int *starts = calloc(ranks + 1, sizeof *starts);
  for (int r = 0; r < ranks; r++) starts[r + 1] = starts[r] + counts[r];
  return starts;
}

int main(int argc, char **argv) {
  int rank, ranks;
  MPI_Init(&argc, &argv);
  MPI_Comm world = MPI_COMM_WORLD;
  MPI_Comm_rank(world, &rank);
  MPI_Comm_size(world, &ranks);
  FILE *file = argc == 5 ? fopen(argv[1], "rb") : NULL;
  int32_t *header = read_integers(file, 2);
  int64_t nodes = header[0], width = header[1], levels = atoi(argv[2]), steps = atoi(argv[3]);
  int32_t *table = read_integers(file, nodes * width), *owner = read_integers(file, nodes);

  /* Its own nodes come first, and then those that each other rank sends. */
  int32_t *global = calloc(nodes, 4), *local = calloc(nodes, 4), own = 0;
  char *is_read = calloc(nodes, 1);
  for (int64_t i = 0; i < nodes; i++) {
    if (owner[i] != rank) continue;
    global[local[i] = own++] = i;
    for (int n = 0; n < width && table[i * width + n] >= 0; n++) is_read[table[i * width + n]] = 1;
  }
  int *received = calloc(ranks, sizeof(int)), *sent = calloc(ranks, sizeof(int)), stored = own;
  for (int r = 0; r < ranks; r++)
    for (int64_t i = 0; i < nodes && r != rank; i++)
      if (is_read[i] && owner[i] == r) global[local[i] = stored++] = i, received[r]++;
  int32_t *near = malloc(own * width * 4);
  for (int64_t at = 0; at < own * width; at++) {
    int32_t node = table[global[at / width] * width + at % width];
    near[at] = node < 0 ? -1 : local[node];
  }
  MPI_Alltoall(received, 1, MPI_INT, sent, 1, MPI_INT, world);
  int *from = starts_of(received, ranks), *to = starts_of(sent, ranks), *rows = calloc(to[ranks] + 1, 4);
  MPI_Alltoallv(global + own, received, from, MPI_INT, rows, sent, to, MPI_INT, world);
  for (int at = 0; at < to[ranks]; at++) rows[at] = local[rows[at]];

  size_t row = levels * sizeof(double);
  double *t = calloc(stored, row), *next = calloc(stored, row), *packed = calloc(to[ranks] + 1, row);
  for (int64_t at = 0; at < own * levels; at++) t[at] = global[at / levels] % 31 + at % levels;
  MPI_Request *requests = calloc(2 * ranks, sizeof *requests);
  MPI_Barrier(world);
  double began = MPI_Wtime();
  for (int half = 0; half < 2 * steps; half++) {
    int count = 0;
    for (int r = 0; r < ranks; r++)
      if (received[r])
        MPI_Irecv(t + (own + from[r]) * levels, received[r] * levels, MPI_DOUBLE, r, 0, world, &requests[count++]);
    for (int r = 0; r < ranks; r++) {
      for (int at = to[r]; at < to[r + 1]; at++) memcpy(packed + at * levels, t + rows[at] * levels, row);
      if (sent[r]) MPI_Isend(packed + to[r] * levels, sent[r] * levels, MPI_DOUBLE, r, 0, world, &requests[count++]);
    }
    MPI_Waitall(count, requests, MPI_STATUSES_IGNORE);
    diffuse_nodes(next, t, near, own, width, levels);
    double *old = t;
    t = next, next = old;
  }
  MPI_Barrier(world);
  if (rank == 0) fprintf(stderr, "%d steps took %.3f s\n", (int)steps, MPI_Wtime() - began);

  for (int r = 0; r < ranks; r++) {
    if (r == rank) {
      FILE *result = fopen(argv[4], rank ? "r+b" : "wb");
      for (int64_t i = 0; i < own; i++)
        if (!result || fseek(result, global[i] * row, SEEK_SET) || !fwrite(t + i * levels, row, 1, result))
          MPI_Abort(world, 2);
      fclose(result);
    }
    MPI_Barrier(world);
  }
  return MPI_Finalize();
}
