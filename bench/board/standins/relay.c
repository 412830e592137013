/* The network between stand-in machines, which are network namespaces with a tun device `link0`.
 *
 *   relay DELAY_S BULK_SCALE [NAMESPACE_FILE STORE_PORT]...
 *
 * The address of machine N ends in N + 1. A line "N BYTES_PER_S" on standard input sets the rate of
 * its link, which both directions share, as in a tunnel. The relay ends with its input.
 *
 * Only a job's state is scaled down, and not its halos. So bulk packets, which are those of a store
 * and full ones, move at BULK_SCALE times the rate. Any other waits as long as the bulk packets
 * ahead of it would take at the full rate. Each connection keeps its order. */
#define _GNU_SOURCE
#include <fcntl.h>
#include <linux/if.h>
#include <linux/if_tun.h>
#include <poll.h>
#include <sched.h>
#include <stdbool.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/ioctl.h>
#include <sys/prctl.h>
#include <time.h>
#include <unistd.h>

enum { MACHINES_MAX = 255, MTU = 60000, FULL = 59000, FLOWS = 1 << 16, PROBES = 16 };
/* What a packet costs a link beside its own bytes. */
enum { OVERHEAD_BYTES = 2000 };

typedef struct {
  double due;
  uint64_t number, flow;
  int length, to;
  bool is_bulk, has_passed_receiver;
  unsigned char bytes[];
} Packet;

static struct { int device, store_port; double rate, free_at, bulk_free_at; } links[MACHINES_MAX];
static struct { uint64_t key; double due; } flows[FLOWS + PROBES];
static Packet **heap;
static size_t held, room;
static int machines;
static double delay, bulk_scale;

static double now(void) {
  struct timespec time;
  clock_gettime(CLOCK_MONOTONIC, &time);
  return time.tv_sec + time.tv_nsec * 1e-9;
}

static double later(double a, double b) { return a > b ? a : b; }

static void *need(void *memory) {
  if (!memory) perror("relay"), exit(1);
  return memory;
}

static bool precedes(const Packet *a, const Packet *b) {
  return a->due < b->due || (a->due == b->due && a->number < b->number);
}

static void push(Packet *packet) {
  if (held == room) heap = need(realloc(heap, (room = 2 * room + 64) * sizeof *heap));
  size_t at = held++;
  for (; at && precedes(packet, heap[(at - 1) / 2]); at = (at - 1) / 2) heap[at] = heap[(at - 1) / 2];
  heap[at] = packet;
}

static Packet *pop(void) {
  Packet *first = heap[0], *last = heap[--held];
  size_t at = 0;
  for (size_t child; (child = 2 * at + 1) < held; at = child) {
    if (child + 1 < held && precedes(heap[child + 1], heap[child])) child++;
    if (!precedes(heap[child], last)) break;
    heap[at] = heap[child];
  }
  heap[at] = last;
  return first;
}

/* Delays `due` until the flow's earlier packets have gone. A flow with none is forgotten. */
static double in_order(uint64_t key, double due, double time) {
  size_t first = key * 0x9E3779B97F4A7C15u >> 48, slot = first;
  for (size_t at = first; at < first + PROBES; at++) {
    if (flows[at].key == key) return flows[at].due = later(flows[at].due, due);
    if (flows[at].due < time) slot = at;
  }
  flows[slot].key = key;
  return flows[slot].due = due;
}

/* When a packet that reaches a machine's link at `time` has passed it. */
static double pass(int machine, const Packet *packet, double time) {
  typeof(*links) *link = &links[machine];
  double cost = link->rate ? (packet->length + OVERHEAD_BYTES) / link->rate : 0;
  double backlog = later(0, link->bulk_free_at - time), due;
  if (packet->is_bulk) {
    due = link->bulk_free_at = time + backlog + cost / bulk_scale;
  } else {
    link->free_at = later(link->free_at, time) + cost;
    link->bulk_free_at += cost;
    due = link->free_at + backlog * bulk_scale;
  }
  return in_order(packet->flow << 1 | packet->has_passed_receiver, due, time);
}

static bool take_packet(int from, double time) {
  static uint64_t count;
  Packet *packet = need(malloc(sizeof *packet + MTU));
  const unsigned char *ip = packet->bytes;
  int length = read(links[from].device, packet->bytes, MTU);
  if (length < 24 || ip[0] >> 4 != 4 || ip[19] < 1 || ip[19] > machines) {
    free(packet);
    return length > 0;
  }
  const unsigned char *ports = ip + (ip[0] & 15) * 4;
  int to = ip[19] - 1;
  uint64_t from_port = ports[0] << 8 | ports[1], to_port = ports[2] << 8 | ports[3];
  bool is_of_store = from_port == links[from].store_port || to_port == links[to].store_port;
  packet->number = count++, packet->length = length, packet->to = to;
  packet->flow = from_port << 32 | to_port << 16 | from << 8 | to;
  packet->is_bulk = length >= FULL || (is_of_store && length > 1000);
  packet->has_passed_receiver = false;
  packet->due = pass(from, packet, time) + delay;
  push(packet);
  return true;
}

static void advance(Packet *packet) {
  if (packet->has_passed_receiver) {
    /* A packet that the device refuses is lost, as on any network. */
    (void)!write(links[packet->to].device, packet->bytes, packet->length);
    free(packet);
  } else {
    packet->has_passed_receiver = true;
    packet->due = pass(packet->to, packet, packet->due);
    push(packet);
  }
}

static int open_device(const char *namespace) {
  struct ifreq request = {.ifr_name = "link0", .ifr_flags = IFF_TUN | IFF_NO_PI};
  int device = -1;
  if (!setns(open(namespace, O_RDONLY), CLONE_NEWNET)) device = open("/dev/net/tun", O_RDWR | O_NONBLOCK);
  if (device < 0 || ioctl(device, TUNSETIFF, &request)) perror(namespace), exit(1);
  return device;
}

/* Returns false at the end of the input. */
static bool take_rate(void) {
  char line[80];
  int machine;
  double rate;
  if (!fgets(line, sizeof line, stdin)) return false;
  if (sscanf(line, "%d %lf", &machine, &rate) == 2 && machine >= 0 && machine < machines) links[machine].rate = rate;
  return true;
}

int main(int argc, char **argv) {
  machines = (argc - 3) / 2;
  if (machines < 1 || machines > MACHINES_MAX) return fputs("relay: see its source for the arguments\n", stderr), 2;
  delay = atof(argv[1]), bulk_scale = atof(argv[2]);
  struct pollfd inputs[MACHINES_MAX + 1];
  for (int m = 0; m < machines; m++) {
    links[m].device = open_device(argv[3 + 2 * m]), links[m].store_port = atoi(argv[4 + 2 * m]);
    inputs[m] = (struct pollfd){links[m].device, POLLIN};
  }
  inputs[machines] = (struct pollfd){STDIN_FILENO, POLLIN};
  prctl(PR_SET_TIMERSLACK, 20000);
  setvbuf(stdin, NULL, _IONBF, 0);
  puts("ready"), fflush(stdout);
  for (;;) {
    double rest = held ? later(0, heap[0]->due - now()) : 1;
    ppoll(inputs, machines + 1, &(struct timespec){rest, (rest - (long)rest) * 1e9}, NULL);
    if (inputs[machines].revents && !take_rate()) return 0;
    double time = now();
    for (int m = 0; m < machines; m++)
      for (int taken = 0; taken < 16 && inputs[m].revents & POLLIN && take_packet(m, time);) taken++;
    while (held && heap[0]->due <= time) advance(pop());
  }
}
