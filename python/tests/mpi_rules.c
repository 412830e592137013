/* Cases in which the standard leaves the result open, or the program is wrong. The first argument
 * names one, and test_mpi_calls.py says what Stencil must do. */
#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>

#define WORLD MPI_COMM_WORLD
#define CASE(name) if (!strcmp(argv[1], name))

static int rank, size, slow;

static void give(int to, int value) {
    if (rank == slow) usleep(20000);
    MPI_Send(&value, 1, MPI_INT, to, 0, WORLD);
}

static int take(int from) {
    int value;
    MPI_Recv(&value, 1, MPI_INT, from, 0, WORLD, MPI_STATUS_IGNORE);
    return value;
}

static void complain(MPI_Comm *comm, int *code, ...) {
    printf("the handler was called: %d %d\n", *comm != WORLD, *code == MPI_ERR_OTHER);
    MPI_Abort(*comm, 6);
}

int main(int argc, char **argv) {
    int v[4] = {0}, flag = 0;
    char text[MPI_MAX_LIBRARY_VERSION_STRING];
    MPI_Request r[4];
    MPI_Comm comm;
    CASE("early") MPI_Barrier(WORLD);
    MPI_Init(&argc, &argv), MPI_Comm_rank(WORLD, &rank), MPI_Comm_size(WORLD, &size);
    slow = argc > 2 ? atoi(argv[2]) : -1;

    CASE("race") {
        if (rank) give(0, rank), give(0, 10 + rank);
        else for (int i = 0; i < 6; i++) printf("%d ", take(MPI_ANY_SOURCE));
    }
    CASE("cause") {
        if (rank == 0) MPI_Irecv(v, 1, MPI_INT, MPI_ANY_SOURCE, 0, WORLD, r);
        if (rank == 3) give(0, 3), give(1, 0);
        if (rank == 1) take(3), give(0, 1);
        MPI_Barrier(WORLD);
        if (rank == 0) v[1] = take(1), MPI_Wait(r, MPI_STATUS_IGNORE), printf("%d %d", v[0], v[1]);
    }
    CASE("posted") {
        if (rank == 1) give(0, 1), give(0, 2), give(0, 3);
        if (rank == 0) {
            MPI_Irecv(v, 1, MPI_INT, MPI_ANY_SOURCE, 0, WORLD, r);
            MPI_Irecv(v + 1, 1, MPI_INT, 1, MPI_ANY_TAG, WORLD, r + 1);
            v[2] = take(1), MPI_Waitall(2, r, MPI_STATUSES_IGNORE);
            printf("%d %d %d", v[0], v[1], v[2]);
        }
    }
    CASE("polling") {
        MPI_Irecv(v, 1, MPI_INT, (rank + 1) % size, 0, WORLD, r);
        for (; !flag || v[1] <= 10 * rank; v[1]++) {
            if (v[1] == 10 * rank) give((rank + size - 1) % size, rank);
            MPI_Test(r, &flag, MPI_STATUS_IGNORE);
        }
        if (rank == 0) printf("%d %d", v[0], v[1]);
    }
    CASE("farm") {
        if (rank) do give(0, rank); while (take(0));
        else for (int left = 8; left--; give(*v, left >= 3)) printf("%d ", *v = take(MPI_ANY_SOURCE));
    }
    CASE("identity") {
        MPI_Comm_split_type(WORLD, MPI_COMM_TYPE_SHARED, 0, MPI_INFO_NULL, &comm);
        MPI_Comm_size(comm, v);
        if (rank == 2) {
            printf("%d %g %g ", *v, MPI_Wtime(), MPI_Wtick());
            MPI_Get_processor_name(text, v), printf("%s %d ", text, *v);
            MPI_Error_string(MPI_SUCCESS, text, v), printf("%s ", text);
            MPI_Get_library_version(text, v), printf("%.7s", text);
        }
    }
    CASE("sums") {
        double own[20], sums[3][20];
        for (int i = 0; i < 20; i++) own[i] = 1. / (3 + 7 * rank + i);
        MPI_Iallreduce(own, sums[0], 20, MPI_DOUBLE, MPI_SUM, WORLD, r);
        MPI_Allreduce(own, sums[1], 20, MPI_DOUBLE, MPI_SUM, WORLD);
        MPI_Reduce(own, sums[2], 20, MPI_DOUBLE, MPI_SUM, 2, WORLD);
        MPI_Wait(r, MPI_STATUS_IGNORE);
        for (int i = 0; i < 60 && rank == 2; i++) printf("%a ", sums[i / 20][i % 20]);
    }
    CASE("overlapped") {
        /* Rank 0 waits for its reductions only after the last rank has seen both complete. */
        double own[20], sums[3][20];
        for (int i = 0; i < 20; i++) own[i] = sums[1][i] = 1. / (3 + 7 * rank + i);
        MPI_Iallreduce(own, sums[0], 20, MPI_DOUBLE, MPI_SUM, WORLD, r);
        MPI_Iallreduce(MPI_IN_PLACE, sums[1], 20, MPI_DOUBLE, MPI_SUM, WORLD, r + 1);
        if (rank == 0) take(size - 1);
        while (!flag) MPI_Test(r + 1, &flag, MPI_STATUS_IGNORE);
        MPI_Wait(r, MPI_STATUS_IGNORE);
        if (rank == size - 1) give(0, 0);
        MPI_Allreduce(own, sums[2], 20, MPI_DOUBLE, MPI_SUM, WORLD);
        *v = !memcmp(sums[0], sums[2], sizeof own) && !memcmp(sums[1], sums[2], sizeof own);
        MPI_Allreduce(MPI_IN_PLACE, v, 1, MPI_INT, MPI_SUM, WORLD);
        if (rank == 0) printf("%d", *v);
    }
    CASE("large") {
        int count = 3 << 20, *out = malloc(4 * count), *in = malloc(4 * count);
        for (int i = 0; i < count; i++) out[i] = i + rank;
        MPI_Send(out, count, MPI_INT, rank ^ 1, 0, WORLD);
        MPI_Recv(in, count, MPI_INT, rank < 2 ? rank ^ 1 : MPI_ANY_SOURCE, 0, WORLD, MPI_STATUS_IGNORE);
        for (int i = 0; i < count; i++) *v += in[i] == i + (rank ^ 1);
        MPI_Allreduce(MPI_IN_PLACE, v, 1, MPI_INT, MPI_MIN, WORLD);
        if (rank == 0) printf("%d", *v);
    }
    CASE("synchronous") {
        MPI_Irecv(v, 1, MPI_INT, (rank + 1) % size, 0, WORLD, r);
        MPI_Ssend(&rank, 1, MPI_INT, (rank + size - 1) % size, 0, WORLD);
        MPI_Wait(r, MPI_STATUS_IGNORE);
        if (rank == 0) printf("%d", *v);
    }
    CASE("synchronous-to-blocked") {
        if (rank == 0) MPI_Irecv(v, 1, MPI_INT, 3, 0, WORLD, r), take(1), MPI_Wait(r, MPI_STATUS_IGNORE);
        if (rank == 1) give(0, take(3));
        if (rank == 3) MPI_Ssend(&rank, 1, MPI_INT, 0, 0, WORLD), give(1, 0);
        if (rank == 0) printf("%d", *v);
    }
    CASE("synchronous-waits") {
        if (rank == 1) take(0), MPI_Recv(v, 1, MPI_INT, 0, 5, WORLD, MPI_STATUS_IGNORE);
        if (rank == 0) {
            MPI_Issend(&rank, 1, MPI_INT, 1, 5, WORLD, r);
            MPI_Test(r, v, MPI_STATUS_IGNORE), MPI_Test(r, v + 1, MPI_STATUS_IGNORE);
            give(1, 0), MPI_Test(r, v + 2, MPI_STATUS_IGNORE);
            printf("%d %d %d", v[0], v[1], v[2]);
        }
    }
    CASE("some") {
        if (rank) give(0, rank);
        else {
            int count, indexes[3];
            for (int i = 0; i < 3; i++) MPI_Irecv(v + i, 1, MPI_INT, 3 - i, 0, WORLD, r + i);
            MPI_Waitsome(3, r, &count, indexes, MPI_STATUSES_IGNORE);
            for (int i = 0; i < count; i++) printf("%d ", v[indexes[i]]);
        }
    }
    CASE("handler") {
        MPI_Errhandler handler;
        MPI_Comm_create_errhandler(complain, &handler), MPI_Comm_dup(WORLD, &comm);
        MPI_Comm_set_errhandler(comm, handler), MPI_Errhandler_free(&handler);
        MPI_Send(v, 1, MPI_INT, 4, 0, comm);
    }
    CASE("restarted") MPI_Recv_init(v, 1, MPI_INT, 0, 0, WORLD, r), MPI_Start(r), MPI_Start(r);
    CASE("abandoned") MPI_Irecv(v, 1, MPI_INT, 0, 0, WORLD, r), MPI_Request_free(r);
    CASE("ranges") {
        MPI_Group group;
        MPI_Comm_group(WORLD, &group);
        MPI_Group_range_incl(group, 1, (int[][3]){{0, 2000000000, 1}}, &group);
    }
    CASE("deadlock") take(rank ? 0 : MPI_ANY_SOURCE);
    CASE("truncated") MPI_Send(v, 2, MPI_INT, rank ^ 1, 0, WORLD), take(rank ^ 1);
    CASE("short") MPI_Bcast(v, rank ? 2 : 1, MPI_INT, 0, WORLD);
    CASE("uneven") MPI_Allreduce(MPI_IN_PLACE, v, 1 + rank, MPI_INT, MPI_SUM, WORLD);
    CASE("operator") MPI_Allreduce(MPI_IN_PLACE, v, 1, MPI_LONG_DOUBLE, MPI_BAND, WORLD);
    CASE("swapped") MPI_Allreduce(MPI_IN_PLACE, v, 1, MPI_SUM, MPI_INT, WORLD);
    CASE("nobody") give(4, 0);
    CASE("null") MPI_Barrier(MPI_COMM_NULL);
    CASE("abort") MPI_Abort(WORLD, 7);
    return MPI_Finalize();
}
