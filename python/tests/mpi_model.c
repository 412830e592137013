/* A model for tests of faults: mpi_model STEPS MODE. Each step takes at least 5 ms. */
#include <mpi.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <time.h>
#include <unistd.h>

enum { WORDS_MAX = 100000, RING = 1, NEWS = 2, TROUBLE_STEP = 5 };
static long long sent[WORDS_MAX], received[WORDS_MAX];

static long long mix(long long state, long long word) { return (state * 48271 + word) % 2147483647; }

/* Some messages are larger than a ring. */
static int words_in(int step) { return step % 16 ? 1 + step % 7 : 1 + step * 7919 % WORDS_MAX; }

static void make_trouble(const char *mode, int rank) {
    if (rank == 0) puts("rank 0 explains");
    if (rank != 2) return;
    fputs("rank 2 complains\n", stderr);
    if (!strcmp(mode, "abort")) MPI_Abort(MPI_COMM_WORLD, 7);
    if (!strcmp(mode, "exit")) exit(9);
    if (!strcmp(mode, "stop")) exit(0);
    if (!strcmp(mode, "crash")) raise(SIGSEGV);
    if (!strcmp(mode, "deaf")) MPI_Recv(0, 0, MPI_INT, MPI_ANY_SOURCE, 99, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
}

/* Each history file is closed for good, and each restart file replaces the last. */
static void write_history(int step, long long state) {
    char name[32];
    sprintf(name, "log.history.%d", step);
    for (int is_restart = 0; is_restart < 2; is_restart++) {
        FILE *file = fopen("draft", "w");
        fprintf(file, "%lld\n", state);
        fclose(file);
        rename("draft", is_restart ? "log.restart" : name);
    }
}

int main(int argc, char **argv) {
    int rank, size, steps = atoi(argv[1]);
    const char *mode = argv[2];
    char name[32];
    MPI_Request request;
    MPI_Init(&argc, &argv);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    MPI_Comm_size(MPI_COMM_WORLD, &size);
    sprintf(name, "log.%d", rank);
    FILE *log = fopen(name, "w");
    long long state = rank + 1;
    /* The last rank takes no part, so it is blocked in every iteration. */
    for (int step = 0, ring = size - 1; step <= steps && rank < ring; step++) {
        if (step == TROUBLE_STEP && strcmp(mode, "plain")) make_trouble(mode, rank);
        /* Each message is received a step after it is sent, so one is on its way at every cut. */
        if (step > 0) {
            MPI_Recv(received, WORDS_MAX, MPI_LONG_LONG, (rank + ring - 1) % ring, RING, MPI_COMM_WORLD,
                     MPI_STATUS_IGNORE);
            MPI_Wait(&request, MPI_STATUS_IGNORE);
            for (int i = 0; i < words_in(step - 1); i++) state = mix(state, received[i]);
        }
        if (step == steps) break;
        for (int i = 0; i < words_in(step); i++) sent[i] = mix(state, i);
        if (!strcmp(mode, "unrepeatable")) sent[0] = getpid();
        MPI_Isend(sent, words_in(step), MPI_LONG_LONG, (rank + 1) % ring, RING, MPI_COMM_WORLD, &request);
        /* The result depends on the order in which rank 0 takes these. */
        if (step % 10 == 0 && rank > 0) MPI_Send(&state, 1, MPI_LONG_LONG, 0, NEWS, MPI_COMM_WORLD);
        for (int other = 1; step % 10 == 0 && rank == 0 && other < ring; other++) {
            MPI_Recv(received, 1, MPI_LONG_LONG, MPI_ANY_SOURCE, NEWS, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
            state = mix(state, received[0]);
        }
        printf("%d %d %lld\n", rank, step, state);
        fprintf(log, "%d %lld\n", step, state);
        fflush(log);
        if (!strcmp(mode, "history") && rank == 1 && step % 20 == 0) write_history(step, state);
        /* What is only printed may differ in a replay. */
        if (rank == 0 && step % 10 == 0) fprintf(stderr, "clock %ld %d\n", (long)clock(), getpid());
        usleep(5000);
        /* This mode's next argument is the process of a worker whose machine is slow. */
        if (!strcmp(mode, "slow") && getppid() == atoi(argv[3])) usleep(45000);
    }
    fclose(log);
    return MPI_Finalize();
}
