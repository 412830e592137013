/* Prints the microseconds that one MPI_Allreduce of one double takes. */
#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>

int main(int argc, char **argv) {
  MPI_Init(&argc, &argv);
  int rank, rounds = atoi(argv[1]);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  double term = 1, sum, start = 0;
  for (int round = -rounds / 10; round < rounds; round++) {
    if (round == 0) start = MPI_Wtime();
    MPI_Allreduce(&term, &sum, 1, MPI_DOUBLE, MPI_SUM, MPI_COMM_WORLD);
  }
  if (rank == 0) printf("%f\n", (MPI_Wtime() - start) / rounds * 1e6);
  return MPI_Finalize();
}
