// Holds back every packet that is routed to a TUN device, and then hands it back to the system.
// usage: delay DEVICE MEDIAN_US. `delayed.sh` sets up the routes.
//
// Delays follow the spread that halos had on shared machines: a tenth take three times the median,
// and one in a hundred nine times. What one port sends within 5 ms shares a delay, and stays in order.
#define _GNU_SOURCE
#include <fcntl.h>
#include <linux/if.h>
#include <linux/if_tun.h>
#include <poll.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/ioctl.h>
#include <sys/prctl.h>
#include <time.h>
#include <unistd.h>

enum { SLOT_US = 20, SLOTS = 1 << 16, FLOWS = 1 << 20 };

typedef struct Packet {
  struct Packet *next;
  ssize_t bytes;
  unsigned char data[];
} Packet;

// A timing wheel: the packets that are due in each slot, in order.
static Packet *first[SLOTS], *last[SLOTS];
static int64_t flow_due[FLOWS];

static int64_t now_us(void) {
  struct timespec time;
  clock_gettime(CLOCK_MONOTONIC, &time);
  return time.tv_sec * 1000000 + time.tv_nsec / 1000;
}

static uint64_t mix(uint64_t z) {
  z = (z ^ z >> 30) * 0xBF58476D1CE4E5B9;
  z = (z ^ z >> 27) * 0x94D049BB133111EB;
  return z ^ z >> 31;
}

// The delay at a quantile, as a multiple of the median.
static double spread(double quantile) {
  static const double at[] = {0, .1, .25, .5, .75, .9, .97, .99, 1};
  static const double times[] = {.33, .6, .71, 1, 1.77, 2.9, 6.5, 9.1, 12.2};
  int i = 0;
  while (quantile > at[i + 1]) i++;
  return times[i] + (times[i + 1] - times[i]) * (quantile - at[i]) / (at[i + 1] - at[i]);
}

static void hold(const unsigned char *data, ssize_t bytes, double median_us) {
  uint32_t ports;
  memcpy(&ports, data + (data[0] & 15) * 4, sizeof ports);
  int64_t now = now_us(), *due = &flow_due[mix(ports) % FLOWS];
  double quantile = (mix((uint64_t)(now / 5000) << 32 | ports) >> 11) * 0x1p-53;
  int64_t wanted = (now + (int64_t)(median_us * spread(quantile))) / SLOT_US + 1;
  if (wanted > *due) *due = wanted;
  Packet *packet = malloc(sizeof *packet + bytes);
  *packet = (Packet){NULL, bytes};
  memcpy(packet->data, data, bytes);
  int slot = *due % SLOTS;
  *(first[slot] ? &last[slot]->next : &first[slot]) = packet;
  last[slot] = packet;
}

int main(int argc, char **argv) {
  if (argc != 3) return fputs("usage: delay DEVICE MEDIAN_US\n", stderr), 2;
  struct ifreq request = {.ifr_flags = IFF_TUN | IFF_NO_PI};
  strncpy(request.ifr_name, argv[1], IFNAMSIZ - 1);
  int device = open("/dev/net/tun", O_RDWR | O_NONBLOCK);
  if (device < 0 || ioctl(device, TUNSETIFF, &request) < 0) return perror(argv[1]), 1;
  prctl(PR_SET_TIMERSLACK, 1);
  static unsigned char data[1 << 16];
  for (int64_t slot = now_us() / SLOT_US;;) {
    ssize_t bytes = read(device, data, sizeof data);
    if (bytes > 0) hold(data, bytes, atof(argv[2]));
    else ppoll(&(struct pollfd){device, POLLIN, 0}, 1, &(struct timespec){0, 2000 * SLOT_US}, NULL);
    for (; slot < now_us() / SLOT_US; slot++) {
      for (Packet *packet; (packet = first[slot % SLOTS]); free(packet)) {
        first[slot % SLOTS] = packet->next;
        if (write(device, packet->data, packet->bytes) < 0) perror("dropped a packet");
      }
    }
  }
}
