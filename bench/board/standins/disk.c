/* The disk of a stand-in machine: a library to preload into all of its processes.
 *
 * $STAND_IN_DISK names a folder. Large reads and writes of files in it share one rate, and take
 * turns. The file beside it, with `.disk` added to its name, holds a `Disk`. Only calls that go
 * through the C library are seen. */
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <fcntl.h>
#include <stdatomic.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <sys/uio.h>
#include <time.h>
#include <unistd.h>

enum { LARGE = 32 << 10, GIGA = 1000000000 };

typedef struct { double bytes_per_s; atomic_llong free_at_ns; } Disk;

static Disk *disk;
static char folder[4096];

__attribute__((constructor)) static void attach(void) {
  const char *name = getenv("STAND_IN_DISK");
  if (!name) return;
  snprintf(folder, sizeof folder, "%s.disk", name);
  int file = open(folder, O_RDWR);
  disk = mmap(NULL, sizeof *disk, PROT_READ | PROT_WRITE, MAP_SHARED, file, 0);
  if (disk == MAP_FAILED) perror(folder), _exit(1);
  close(file);
  snprintf(folder, sizeof folder, "%s/", name);
}

static int is_on_disk(int file) {
  struct stat status;
  if (fstat(file, &status) || !S_ISREG(status.st_mode)) return 0;
  char link[32], path[sizeof folder] = {0};
  snprintf(link, sizeof link, "/proc/self/fd/%d", file);
  return readlink(link, path, sizeof path - 1) > 0 && !strncmp(path, folder, strlen(folder));
}

/* Returns `count` once the disk would have moved so many bytes. */
static ssize_t charge(int file, ssize_t count) {
  if (!disk || count < LARGE || !is_on_disk(file)) return count;
  struct timespec time;
  clock_gettime(CLOCK_MONOTONIC, &time);
  long long now = (long long)time.tv_sec * GIGA + time.tv_nsec, free_at = disk->free_at_ns, done;
  do done = (free_at > now ? free_at : now) + (long long)(count / disk->bytes_per_s * GIGA);
  while (!atomic_compare_exchange_weak(&disk->free_at_ns, &free_at, done));
  time = (struct timespec){done / GIGA, done % GIGA};
  while (clock_nanosleep(CLOCK_MONOTONIC, TIMER_ABSTIME, &time, NULL) == EINTR) {}
  return count;
}

#define CHARGED(name, parameters, ...)                 \
  ssize_t name parameters {                            \
    static _Atomic(typeof(name) *) real;               \
    if (!real) real = dlsym(RTLD_NEXT, #name);         \
    return charge(file, real(file, __VA_ARGS__));      \
  }

CHARGED(read, (int file, void *to, size_t count), to, count)
CHARGED(write, (int file, const void *from, size_t count), from, count)
CHARGED(pread64, (int file, void *to, size_t count, off64_t at), to, count, at)
CHARGED(pwrite64, (int file, const void *from, size_t count, off64_t at), from, count, at)
CHARGED(readv, (int file, const struct iovec *to, int count), to, count)
CHARGED(writev, (int file, const struct iovec *from, int count), from, count)
