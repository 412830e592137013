// Tiles of any sizes, and exchanges between them that send one message to each peer.
#pragma once
#define OMPI_SKIP_MPICXX
#include <mpi.h>

#include <cstring>
#include <map>

#include "world.h"

enum { U, V, T, ETA, FLOW_EAST, FLOW_NORTH, PUSH, CELLS, EAST, NORTH, CORNERS, PIVOTS, GATE_EAST, GATE_NORTH, INFLOW, RISE, FIELDS };

struct Field {
  int margin, planes, on_east = 0, on_north = 0, sign = 1, plane_in_file = -1;
};
inline Field fields[FIELDS];

struct View {
  double *at;
  long pitch, plane;
};

struct Tile;

// A rectangle of every plane of a field. Across the fold it is read backwards from `source`.
struct Copy {
  Tile *from, *to;
  int source_field, field, source, target, nx, ny;
  bool is_folded;

  long size() const { return nx * ny * fields[field].planes; }
  View packed(double *at) const { return {at, nx, nx * ny}; }

  // W is nx, or 0 for rows of over four items. With constant sizes, memcpy is inlined.
  template <int W> void move_rows(View a, View b) const {
    EACH(k, fields[field].planes) {
      double *in = a.at + k * a.plane, *out = b.at + k * b.plane;
      for (int j = ny, width = nx; j--; in += a.pitch, out += b.pitch)
        if (W) memcpy(out, in, 8 * W);
        else {
          for (int i = 0; i < width - 4; i += 4) memcpy(out + i, in + i, 32);
          memcpy(out + width - 4, in + width - 4, 32);
        }
    }
  }
  void move(View a, View b) const {
    nx == 1 ? move_rows<1>(a, b) : nx == 2 ? move_rows<2>(a, b) : nx == 3 ? move_rows<3>(a, b)
            : nx == 4 ? move_rows<4>(a, b) : move_rows<0>(a, b);
  }
  void read_into(View b) const;
  View destination() const;
};

struct Tile : Box {
  double *f[FIELDS] = {};
  vector<Copy> before_tracers, before_momentum;  // Copies within the rank, made as the tile enters the cache.

  long pitch(int k) const { return nx + 2 * fields[k].margin; }
  long plane(int k) const { return pitch(k) * (ny + 2 * fields[k].margin); }
  int offset(int k, int i, int j) const { return (j + fields[k].margin) * pitch(k) + i + fields[k].margin; }
  View view(int k, int start) const { return {f[k] + start, pitch(k), plane(k)}; }
};

inline View Copy::destination() const { return to->view(field, target); }

inline void Copy::read_into(View b) const {
  View a = from->view(source_field, source);
  if (!is_folded) return move(a, b);
  EACH(k, fields[field].planes) EACH(j, ny) EACH(i, nx)
    b.at[k * b.plane + j * b.pitch + i] = fields[field].sign * a.at[k * a.plane - j * a.pitch - i];
}

struct Tiling {
  const World &world;
  vector<Tile> tiles;
  vector<Tile *> own, holders;  // This rank's tiles, and the tile of each cell.

  Tiling(const World &world, const vector<Box> &boxes, int rank) : world(world), holders(world.nx * world.ny) {
    for (Box box : boxes) tiles.push_back({box});
    for (Tile &t : tiles) {
      if (t.owner == rank) own.push_back(&t);
      EACH(j, t.ny) EACH(i, t.nx) holders[(t.y + j) * world.nx + t.x + i] = &t;
    }
  }

  // The copies from these tiles that fill `field` in `to`, and `reach` cells around it. Land is zero, and is left out.
  vector<Copy> plan(int source_field, Tile &to, int field, int reach) const {
    vector<Copy> all;
    for (int j = -reach; j < to.ny + reach; j++) {
      vector<Copy> row;
      for (int i = -reach; i < to.nx + reach; i++) {
        int x = to.x + i, y = to.y + j;
        bool is_folded = y >= world.ny;
        if (!world.locate(x, y, fields[field].on_east, fields[field].on_north) || !world.is_sea(x, y)) continue;
        Tile *from = holders[y * world.nx + x];
        int source = from->offset(source_field, x - from->x, y - from->y), target = to.offset(field, i, j);
        if (from == &to && source == target) continue;
        // A copy goes on across a short stretch of land.
        Copy *last = row.empty() ? nullptr : &row.back();
        int along = last ? target - last->target : 0;
        if (last && last->from == from && along < last->nx + 16 && source - last->source == (is_folded ? -along : along))
          last->nx = along + 1;
        else row.push_back({from, &to, source_field, field, source, target, 1, 1, is_folded});
      }
      for (Copy next : row) {
        auto below = std::find_if(all.begin(), all.end(), [&](Copy &c) {
          return c.from == next.from && c.nx == next.nx && c.is_folded == next.is_folded &&
                 c.target + c.ny * to.pitch(field) == next.target &&
                 c.source + (c.is_folded ? -c.ny : c.ny) * c.from->pitch(source_field) == next.source;
        });
        if (below == all.end()) all.push_back(next);
        else below->ny++;
      }
    }
    return all;
  }
};

struct Exchange {
  struct Message {
    vector<Copy> copies;
    vector<double> items;
  };
  int rank;
  std::map<int, Message> in, out;
  vector<Copy> local;
  vector<MPI_Request> requests;

  // Copies within this rank go to `deferred`, if that is given.
  void add(const vector<Copy> &copies, vector<Copy> *deferred = nullptr) {
    for (const Copy &c : copies) {
      bool sends = c.from->owner == rank, receives = c.to->owner == rank;
      if (sends && receives) (deferred ? *deferred : local).push_back(c);
      if (sends == receives) continue;
      Message &message = sends ? out[c.to->owner] : in[c.from->owner];
      message.copies.push_back(c), message.items.resize(message.items.size() + c.size());
    }
  }

  void run() {
    requests.clear();
    for (auto &[peer, m] : in)
      MPI_Irecv(m.items.data(), m.items.size(), MPI_DOUBLE, peer, 0, MPI_COMM_WORLD, &requests.emplace_back());
    for (auto &[peer, m] : out) {
      double *at = m.items.data();
      for (Copy &c : m.copies) c.read_into(c.packed(at)), at += c.size();
      MPI_Isend(m.items.data(), m.items.size(), MPI_DOUBLE, peer, 0, MPI_COMM_WORLD, &requests.emplace_back());
    }
    for (Copy &c : local) c.read_into(c.destination());
    MPI_Waitall(requests.size(), requests.data(), MPI_STATUSES_IGNORE);
    for (auto &[peer, m] : in) {
      double *at = m.items.data();
      for (Copy &c : m.copies) c.move(c.packed(at), c.destination()), at += c.size();
    }
  }
};
