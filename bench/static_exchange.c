/* The ring workload with no scheduler: what a careful person writes with threads and sockets.
 *
 * Each machine owns one rectangle of the grid. In each stage its threads share the tasks on the
 * rectangle's edge, send one message to each neighbouring machine, and run the interior while the
 * messages travel. There is no encryption, no checkpoint and no recovery, so this is a ceiling.
 *
 *   cc -O2 -pthread bench/static_exchange.c -o static_exchange
 *   static_exchange RANK PORT RXxRY TXxTY THREADS STEPS TASK_US HOST... | sha256sum
 *
 * Run it on each of the RX*RY hosts, with its rank, as static_exchange.sh does. Each owns TXxTY
 * partitions and listens on PORT + RANK. Rank 0 prints the efficiency to stderr, and the final
 * state to stdout. */
#include <netdb.h>
#include <netinet/tcp.h>
#include <pthread.h>
#include <stdatomic.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <time.h>
#include <unistd.h>

enum { WORDS = 128, STAGES = 4, WEST = 0, EAST, NORTH, SOUTH, SIDES, GATHER = SIDES };
static const uint64_t MULTIPLIER = 0x94D049BB133111EBull;
typedef struct { uint64_t words[WORDS]; } Block;

static int rank, port, rx, ry, tx, ty, threads, steps, warmup, edge_tasks, *order;
static int to[SIDES + 1], from[SIDES], *gathered;
static double task_us, began;
static char **hosts;
static Block *state[2], *strip; /* Each state has a margin of one block all round. */
static atomic_int next_task, edges_done;
static pthread_barrier_t barrier;

static void die(const char *what) { perror(what), exit(1); }

static double seconds(clockid_t clock) {
  struct timespec now;
  clock_gettime(clock, &now);
  return now.tv_sec + now.tv_nsec * 1e-9;
}

static uint64_t splitmix64(uint64_t z) {
  z += 0x9E3779B97F4A7C15ull;
  z = (z ^ (z >> 30)) * 0xBF58476D1CE4E5B9ull;
  z = (z ^ (z >> 27)) * MULTIPLIER;
  return z ^ (z >> 31);
}

static void transfer(int socket, void *data, size_t bytes, int writing) {
  for (ssize_t done; bytes > 0; bytes -= done, data = (char *)data + done)
    if ((done = writing ? write(socket, data, bytes) : read(socket, data, bytes)) <= 0) die("transfer");
}

static int open_socket(int peer, int listening) {
  char service[16];
  struct addrinfo wanted = {.ai_family = AF_INET, .ai_socktype = SOCK_STREAM, .ai_flags = AI_PASSIVE}, *found;
  snprintf(service, sizeof service, "%d", port + peer);
  if (getaddrinfo(listening ? NULL : hosts[peer], service, &wanted, &found)) die(hosts[peer]);
  for (int tries = 0; tries < 600; tries++, usleep(100000)) {
    int s = socket(AF_INET, SOCK_STREAM, 0), on = 1;
    setsockopt(s, SOL_SOCKET, SO_REUSEADDR, &on, sizeof on);
    setsockopt(s, IPPROTO_TCP, TCP_NODELAY, &on, sizeof on);
    if (listening ? !bind(s, found->ai_addr, found->ai_addrlen) && !listen(s, 4096)
                  : !connect(s, found->ai_addr, found->ai_addrlen))
      return s;
    close(s);
  }
  return die("connect"), -1;
}

static void connect_all(void) {
  int x = rank % rx, y = rank / rx, listener = open_socket(rank, 1);
  int peers[] = {y * rx + (x + rx - 1) % rx, y * rx + (x + 1) % rx, (y + ry - 1) % ry * rx + x, (y + 1) % ry * rx + x, 0};
  for (int side = 0; side <= GATHER; side++)
    transfer(to[side] = open_socket(peers[side], 0), (int[]){side, rank}, 2 * sizeof(int), 1);
  gathered = calloc(rx * ry, sizeof(int));
  for (int left = SIDES + (rank ? 0 : rx * ry), hello[2]; left > 0; left--) {
    int s = accept(listener, NULL, NULL);
    transfer(s, hello, sizeof hello, 0);
    *(hello[0] == GATHER ? &gathered[hello[1]] : &from[hello[0] ^ 1]) = s;
  }
}

static Block *at(Block *blocks, int x, int y) { return &blocks[(y + 1) * (tx + 2) + x + 1]; }

/* Sends each edge of `blocks`, or receives each margin. */
static void exchange(Block *blocks, int sending) {
  for (int side = 0; side < SIDES; side++) {
    int across = side <= EAST, count = across ? ty : tx;
    int line = side % 2 ? (across ? tx : ty) - sending : sending - 1;
    if (!sending) transfer(from[side], strip, count * sizeof(Block), 0);
    for (int i = 0; i < count; i++) {
      Block *block = across ? at(blocks, line, i) : at(blocks, i, line);
      if (sending) strip[i] = *block; else *block = strip[i];
    }
    if (sending) transfer(to[side], strip, count * sizeof(Block), 1);
  }
}

static void run_task(Block *old, Block *new, int x, int y, uint64_t key) {
  Block *inputs[] = {at(old, x - 1, y), at(old, x + 1, y), at(old, x, y - 1), at(old, x, y + 1)};
  for (int i = 0; i < WORDS; i++) {
    uint64_t h = at(old, x, y)->words[i] ^ key;
    for (int side = 0; side < SIDES; side++) h = h * MULTIPLIER + inputs[side]->words[i];
    at(new, x, y)->words[i] = h ^ (h >> 29);
  }
  double end = seconds(CLOCK_THREAD_CPUTIME_ID) + task_us * 1e-6;
  while (seconds(CLOCK_THREAD_CPUTIME_ID) < end) {}
}

static void *run_stages(void *unused) {
  for (int stage = 0; stage < steps * STAGES; stage++) {
    Block *old = state[stage % 2], *new = state[1 - stage % 2];
    if (pthread_barrier_wait(&barrier)) { /* One thread. */
      exchange(old, 0);
      next_task = edges_done = 0;
      if (stage == warmup * STAGES) began = seconds(CLOCK_MONOTONIC);
    }
    pthread_barrier_wait(&barrier);
    uint64_t key = splitmix64((1ull << 63) + stage / STAGES) + stage % STAGES;
    for (int task; (task = next_task++) < tx * ty;) {
      run_task(old, new, order[task] % tx, order[task] / tx, key);
      if (task < edge_tasks && ++edges_done == edge_tasks) exchange(new, 1);
    }
  }
  return unused;
}

static void lay_out(void) {
  for (int i = 0; i < 2; i++) state[i] = calloc((tx + 2) * (ty + 2), sizeof(Block));
  strip = calloc(tx + ty, sizeof(Block));
  order = calloc(tx * ty, sizeof(int));
  for (int task = 0, interior = tx * ty; task < tx * ty; task++) {
    int x = task % tx, y = task / tx;
    order[x == 0 || y == 0 || x == tx - 1 || y == ty - 1 ? edge_tasks++ : --interior] = task;
    uint64_t partition = (uint64_t)(rank / rx * ty + y) * rx * tx + rank % rx * tx + x;
    for (int i = 0; i < WORDS; i++) at(state[0], x, y)->words[i] = splitmix64((partition << 32) + i);
  }
}

static void *send_result(void *unused) {
  for (int y = 0; y < ty; y++) transfer(to[GATHER], at(state[0], 0, y), tx * sizeof(Block), 1);
  return unused;
}

int main(int argc, char **argv) {
  if (argc < 9 || sscanf(argv[3], "%dx%d", &rx, &ry) != 2 || sscanf(argv[4], "%dx%d", &tx, &ty) != 2 || argc < 8 + rx * ry)
    return fprintf(stderr, "usage: %s RANK PORT RXxRY TXxTY THREADS STEPS TASK_US HOST...\n", argv[0]), 2;
  rank = atoi(argv[1]), port = atoi(argv[2]), threads = atoi(argv[5]), steps = atoi(argv[6]);
  task_us = atof(argv[7]), hosts = argv + 8, warmup = steps / 10;
  lay_out();
  connect_all();
  exchange(state[0], 1);
  pthread_barrier_init(&barrier, NULL, threads);
  pthread_t *pool = calloc(threads, sizeof(pthread_t));
  for (int i = 0; i < threads; i++) pthread_create(&pool[i], NULL, run_stages, NULL);
  for (int i = 0; i < threads; i++) pthread_join(pool[i], NULL);
  double wall = seconds(CLOCK_MONOTONIC) - began;
  exchange(state[0], 0);
  pthread_create(pool, NULL, send_result, NULL);
  if (rank == 0) {
    double busy = (steps - warmup) * STAGES * tx * ty * task_us * 1e-6;
    fprintf(stderr, "{\"program\": \"static_exchange\", \"machines\": %d, \"partitions_each\": %d, \"efficiency\": %.4f}\n",
            rx * ry, tx * ty, busy / threads / wall);
    for (int y = 0; y < ry * ty; y++)
      for (int x = 0; x < rx; x++) {
        transfer(gathered[y / ty * rx + x], strip, tx * sizeof(Block), 0);
        fwrite(strip, sizeof(Block), tx, stdout);
      }
  }
  return pthread_join(*pool, NULL);
}
