// The ocean of examples/ocean under MPI, tuned by hand. It takes the place of mpi_ocean.f90, and gives the same bits.
//
// Each rank has a block of equal cost, cut into tiles that fit the coasts and the cache. The solver has larger tiles
// of its own. An exchange sends one message to each peer, for all its fields and tiles.
#include <fcntl.h>
#include <malloc.h>
#include <sys/mman.h>
#include <unistd.h>

#include <cstdio>

#include "halos.h"

using Int = const int &;
using Reals = const double *;
#define PHYSICS(type, name, ...) type name(Int nx, Int ny, __VA_ARGS__) asm("__physics_MOD_" #name)
PHYSICS(void, initialise, Int, double *, Reals, Reals);
PHYSICS(void, accelerate, Int, double *, double *, double *, double *, Reals, Reals, Reals, Reals, Reals, Reals, Reals, Reals);
PHYSICS(void, gather, double *, Reals, Reals, Reals);
PHYSICS(void, relax, double *, Reals, Reals, Reals, Reals);
PHYSICS(double, last_change, Reals);
PHYSICS(void, correct, Int, double *, double *, Reals, Reals, Reals, Reals);
PHYSICS(void, advect, Int, double *, double *, Reals, Reals, Reals, Reals, Reals, Reals, Reals);
PHYSICS(void, mix, Int, double *, Reals, Reals, Reals, Reals);

static void fail(const char *why) { fprintf(stderr, "%s\n", why), MPI_Abort(MPI_COMM_WORLD, 1); }

// Zeros on huge pages, which are never freed.
static double *allocate(long items) {
  const long HUGE_PAGE = 2 << 20, bytes = (items + 39) / 8 * 64;
  static char *next;
  static long left;
  if (bytes > left) {
    left = (bytes / HUGE_PAGE + 8) * HUGE_PAGE, next = (char *)aligned_alloc(HUGE_PAGE, left);
    madvise(next, left, MADV_HUGEPAGE);
  }
  next += bytes, left -= bytes;
  return (double *)memset(next - bytes, 0, bytes);
}

static void make_field(const World &w, Tile &t, int k) {
  Field f = fields[k];
  t.f[k] = allocate(t.plane(k) * f.planes) + 8 - f.margin;
  if (f.plane_in_file < 0) return;
  EACH(p, f.planes) EACH(j, t.ny + 2 * f.margin) EACH(i, t.pitch(k)) {
    int x = t.x + i - f.margin, y = t.y + j - f.margin;
    if (w.locate(x, y, f.on_east, f.on_north))
      t.f[k][p * t.plane(k) + j * t.pitch(k) + i] = w.constants[((long)(f.plane_in_file + p) * w.ny + y) * w.nx + x];
  }
}

// Wide tiles suit vector loops, and a kernel's planes must fit in a core's cache.
static vector<Box> deep_tiles(const World &w, int ranks) {
  double columns = min(3072.0, 0.4 * w.nx * w.ny / ranks);
  int ny = max(8.0, round(sqrt(columns / 6))), nx = 8 * max(1.0, round(columns / ny / 8));
  vector<Box> all;
  for (Box block : w.balanced_blocks(ranks, 0))
    for (Box tile : w.coast_tiles(block, nx, ny)) all.push_back(tile);
  return all;
}

// The solver's seven planes of a tile fit in 1 MiB.
static vector<Box> flat_tiles(const World &w, int ranks) {
  int each = ceil(0.75 * w.nx * w.ny / ranks / 13000);
  vector<Box> all = w.balanced_blocks(ranks * each, 1);
  for (Box &tile : all) tile.owner /= each;
  return all;
}

struct Ocean {
  const World &w;
  int rank, ranks, rounds = 0;
  Tiling deep{w, deep_tiles(w, ranks), rank}, flat{w, flat_tiles(w, ranks), rank};
  Exchange speeds{rank}, tracers{rank}, flows{rank}, inflows{rank}, rises{rank}, pushes{rank};

  void start() {
    for (Tile &t : deep.tiles) {
      for (int k : {U, V}) speeds.add(deep.plan(k, t, k, 2), &t.before_tracers);
      for (int k : {T, ETA}) tracers.add(deep.plan(k, t, k, 2), &t.before_momentum);
      pushes.add(flat.plan(RISE, t, PUSH, 1));
    }
    for (Tile &t : flat.tiles) {
      for (int k : {FLOW_EAST, FLOW_NORTH}) flows.add(deep.plan(k, t, k, 1));
      inflows.add(flat.plan(INFLOW, t, INFLOW, 3)), rises.add(flat.plan(RISE, t, RISE, 4));
    }
    for (Tile *t : deep.own) {
      for (int k = U; k <= CORNERS; k++) make_field(w, *t, k);
      initialise(t->nx, t->ny, w.nz, t->f[T], t->f[CELLS], w.dz.data());
    }
    for (Tile *t : flat.own)
      for (int k : {FLOW_EAST, FLOW_NORTH, PIVOTS, GATE_EAST, GATE_NORTH, INFLOW, RISE}) make_field(w, *t, k);
  }

  // The order alternates, so that each pass begins with the tiles that are still in the cache.
  template <class Work> static void pass(Tiling &tiling, Work work) {
    for (Tile *t : tiling.own) work(*t, t->f);
    std::reverse(tiling.own.begin(), tiling.own.end());
  }

  void solve() {
    pass(flat, [&](Tile &t, double **f) {
      gather(t.nx, t.ny, f[INFLOW], f[FLOW_EAST], f[FLOW_NORTH], &w.dt);
      std::fill_n(f[RISE], 2 * t.plane(RISE), 0);
    });
    inflows.run();
    EACH(round, w.rounds_max) {
      EACH(n, w.exchanges_a_round) {
        pass(flat, [](Tile &t, double **f) { relax(t.nx, t.ny, f[RISE], f[INFLOW], f[PIVOTS], f[GATE_EAST], f[GATE_NORTH]); });
        rises.run();
      }
      double change = 0;
      for (Tile *t : flat.own) change = max(change, last_change(t->nx, t->ny, t->f[RISE]));
      MPI_Allreduce(MPI_IN_PLACE, &change, 1, MPI_DOUBLE, MPI_MAX, MPI_COMM_WORLD);
      rounds++;
      if (change < w.tolerance) return;
    }
    fail("the solver did not converge");
  }

  void step() {
    Reals dz = w.dz.data(), dt = &w.dt;
    tracers.run();
    pass(deep, [&](Tile &t, double **f) {
      for (Copy &c : t.before_momentum) c.read_into(c.destination());
      accelerate(t.nx, t.ny, w.nz, f[U], f[V], f[FLOW_EAST], f[FLOW_NORTH], f[T], f[ETA], f[CELLS], f[EAST], f[NORTH],
                 f[CORNERS], dz, dt);
    });
    flows.run(), solve(), pushes.run();
    pass(deep, [&](Tile &t, double **f) { correct(t.nx, t.ny, w.nz, f[U], f[V], f[PUSH], f[EAST], f[NORTH], dt); });
    speeds.run();
    pass(deep, [&](Tile &t, double **f) {
      for (Copy &c : t.before_tracers) c.read_into(c.destination());
      advect(t.nx, t.ny, w.nz, f[T], f[ETA], f[U], f[V], f[CELLS], f[EAST], f[NORTH], dz, dt);
      mix(t.nx, t.ny, w.nz, f[T], f[ETA], f[CELLS], dz, dt);
    });
  }

  // Writes eta, u, v and t to a new file, as one global array of planes.
  void save(const char *path) const {
    long bytes = 8L * w.nx * w.ny * (1 + 4 * w.nz);
    int file = open(path, O_RDWR | O_CREAT, 0644);
    if (ftruncate(file, bytes)) fail("cannot write the result");
    double *out = (double *)mmap(nullptr, bytes, PROT_WRITE, MAP_SHARED, file, 0);
    for (int k : {ETA, U, V, T}) EACH(p, fields[k].planes) {
      for (Tile *t : deep.own) EACH(j, t->ny)
        std::copy_n(t->f[k] + p * t->plane(k) + t->offset(k, 0, j), t->nx, out + (t->y + j) * w.nx + t->x);
      out += w.nx * w.ny;
    }
  }
};

int main(int argc, char **argv) {
  // gfortran takes automatic arrays from the heap, which should keep their pages.
  mallopt(M_MMAP_THRESHOLD, 32 << 20), mallopt(M_TRIM_THRESHOLD, 1 << 30);
  int rank, ranks;
  MPI_Init(&argc, &argv), MPI_Comm_rank(MPI_COMM_WORLD, &rank), MPI_Comm_size(MPI_COMM_WORLD, &ranks);
  if (argc != 5) fail("give WORLD RESULT STEPS WARMUP");
  World world(argv[1]);
  int nz = world.nz, steps = atoi(argv[3]), warmup = atoi(argv[4]);
  fields[U] = {2, nz, 1, 0, -1}, fields[V] = {2, nz, 0, 1, -1}, fields[T] = {2, 2 * nz}, fields[ETA] = {2, 1};
  fields[FLOW_EAST] = {2, 1, 1, 0, -1}, fields[FLOW_NORTH] = {2, 1, 0, 1, -1};
  fields[PUSH] = fields[INFLOW] = {4, 1}, fields[RISE] = {4, 2};
  fields[CELLS] = {2, 5, 0, 0, 1, 0}, fields[EAST] = {2, 6, 1, 0, 1, 5}, fields[NORTH] = {2, 6, 0, 1, 1, 11};
  fields[CORNERS] = {2, 3, 1, 1, 1, 17}, fields[PIVOTS] = {4, 2, 0, 0, 1, 20};
  fields[GATE_EAST] = {4, 1, 1, 0, 1, 22}, fields[GATE_NORTH] = {4, 1, 0, 1, 1, 23};

  Ocean ocean{world, rank, ranks};
  ocean.start();
  double began = 0;
  EACH(step, steps) {
    if (step == warmup) MPI_Barrier(MPI_COMM_WORLD), began = MPI_Wtime();
    ocean.step();
  }
  MPI_Barrier(MPI_COMM_WORLD);
  if (rank == 0) printf("%.9f %d\n", MPI_Wtime() - began, ocean.rounds);
  ocean.save(argv[2]);
  MPI_Finalize();
}
