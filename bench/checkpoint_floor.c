// The least that a checkpoint can cost: the same bytes over bare TCP and onto synced disks, with no
// snapshot, cipher or checksum. Start it at the same moment on every machine of a running job.
//
//   cc -O2 -pthread bench/checkpoint_floor.c -o checkpoint_floor
//   checkpoint_floor FOLDER PORT MIB SECONDS NEXT_HOST SECOND_NEXT_HOST
//
// Each machine writes MIB to its own disk and sends them to the next two machines of a ring, which
// write them too. The bytes are spread over SECONDS, or go as fast as they can if that is 0.
// The variables FLOOR_* below vary the experiment.

#define _GNU_SOURCE
#include <fcntl.h>
#include <netdb.h>
#include <netinet/tcp.h>
#include <pthread.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/resource.h>
#include <time.h>
#include <unistd.h>

enum { BLOCK = 2 << 20, SOURCE_BLOCKS = 32 };

static const char *folder, *port;
static long blocks, burst;
static double seconds, began;
static char *source;

static void check(int ok, const char *what) {
    if (!ok) perror(what), exit(1);
}

static long setting(const char *name, long otherwise) {
    return getenv(name) ? atol(getenv(name)) : otherwise;
}

static double now(void) {
    struct timespec time;
    clock_gettime(CLOCK_MONOTONIC, &time);
    return time.tv_sec + time.tv_nsec / 1e9;
}

static void keep_pace(long bytes) {
    double early = began + seconds * bytes / (blocks * BLOCK) - now();
    if (early > 0) usleep(early * 1e6);
}

static char *huge_pages(long bytes) {
    char *memory = aligned_alloc(BLOCK, bytes);
    madvise(memory, bytes, MADV_HUGEPAGE);
    return memory;
}

// Writes one copy, which comes from a socket, or from memory if `from` is negative.
static void *store(void *from) {
    int socket = (long)from, file = -1;
    char path[4096], *received = huge_pages(BLOCK);
    snprintf(path, sizeof path, "%s/floor-%d", folder, gettid());
    if (!setting("FLOOR_NO_DISK", 0))
        check((file = open(path, O_WRONLY | O_CREAT | O_DIRECT, 0600)) >= 0, path);
    for (long block = 0; block < blocks; block++) {
        char *bytes = socket < 0 ? source + block % SOURCE_BLOCKS * BLOCK : received;
        if (socket < 0) keep_pace(block * BLOCK);
        else check(recv(socket, received, BLOCK, MSG_WAITALL) == BLOCK, "recv");
        if (file >= 0) check(write(file, bytes, BLOCK) == BLOCK, "write");
    }
    if (file >= 0) check(!fdatasync(file) && !close(file) && !unlink(path), "sync");
    return NULL;
}

static void *send_copy(void *host) {
    struct addrinfo *address, hints = {.ai_family = AF_INET, .ai_socktype = SOCK_STREAM};
    check(!getaddrinfo(host, port, &hints, &address), host);
    int to = socket(AF_INET, SOCK_STREAM, 0), yes = 1;
    int window = setting("FLOOR_WINDOW_KIB", 0) << 9;  // Linux doubles it.
    if (window) setsockopt(to, SOL_SOCKET, SO_SNDBUFFORCE, &window, sizeof window);
    const char *control = getenv("FLOOR_CONGESTION");
    if (control) setsockopt(to, IPPROTO_TCP, TCP_CONGESTION, control, strlen(control));
    for (int tries = 0; connect(to, address->ai_addr, address->ai_addrlen); usleep(20000))
        check(++tries < 500, "connect");
    setsockopt(to, IPPROTO_TCP, TCP_NODELAY, &yes, sizeof yes);
    for (long sent = 0, total = blocks * BLOCK; sent < total;) {
        keep_pace(sent);
        long count = total - sent < burst ? total - sent : burst;
        count = write(to, source + sent % ((SOURCE_BLOCKS - 1L) * BLOCK), count);
        check(count > 0, "send");
        sent += count;
    }
    return NULL;
}

int main(int count, char **words) {
    if (count != 7) return fputs("see the top of checkpoint_floor.c for the arguments\n", stderr), 2;
    folder = words[1], port = words[2], blocks = atol(words[3]) / 2, seconds = atof(words[4]);
    burst = setting("FLOOR_BURST_KIB", 256) << 10;
    setpriority(PRIO_PROCESS, 0, setting("FLOOR_NICE", 0));
    source = huge_pages(SOURCE_BLOCKS * BLOCK);
    unsigned long word = 1;
    for (long at = 0; at < SOURCE_BLOCKS * BLOCK; at += sizeof word)
        word = word * 6364136223846793005 + 1442695040888963407, memcpy(source + at, &word, 8);

    int listener = socket(AF_INET, SOCK_STREAM, 0), yes = 1, threads = 0;
    struct sockaddr_in any = {.sin_family = AF_INET, .sin_port = htons(atoi(port))};
    setsockopt(listener, SOL_SOCKET, SO_REUSEADDR, &yes, sizeof yes);
    check(!bind(listener, (void *)&any, sizeof any) && !listen(listener, 2), "listen");
    pthread_t thread[5];
    began = now();
    pthread_create(&thread[threads++], NULL, store, (void *)-1L);
    int remote = !setting("FLOOR_NO_NETWORK", 0);
    for (int i = 0; remote && i < 2; i++) pthread_create(&thread[threads++], NULL, send_copy, words[5 + i]);
    for (int i = 0; i < 2; i++) {
        long from = remote ? accept(listener, NULL, NULL) : -1;
        pthread_create(&thread[threads++], NULL, store, (void *)from);
    }
    while (threads) pthread_join(thread[--threads], NULL);
    printf("{\"seconds\": %.2f, \"cpu_s\": %.2f}\n", now() - began, (double)clock() / CLOCKS_PER_SEC);
}
