// The input that examples/ocean/mpi_ocean.py writes, and ways to cover its sea with rectangles.
#pragma once
#include <algorithm>
#include <cmath>
#include <fstream>
#include <vector>

#define EACH(i, n) for (int i = 0; i < (int)(n); i++)
using std::max, std::min, std::vector;

struct Box {
  int x, y, nx, ny, owner = 0;
  Box grown(int by) const { return {x - by, y - by, nx + 2 * by, ny + 2 * by, owner}; }
};

struct World {
  int nx, ny, nz, exchanges_a_round, rounds_max;
  double dt, tolerance;
  vector<double> dz, constants;  // The constants are 24 planes. The first is zero on land.

  explicit World(const char *path) {
    std::ifstream file(path, std::ios::binary);
    file.exceptions(std::ios::failbit);
    for (int *n : {&nx, &ny, &nz, &exchanges_a_round, &rounds_max}) file.read((char *)n, 4);
    file.read((char *)&dt, 8).read((char *)&tolerance, 8);
    dz.resize(nz), constants.resize(24L * nx * ny);
    for (auto *array : {&dz, &constants}) file.read((char *)array->data(), 8 * array->size());
  }

  // Turns any point into the one that holds its value, if there is one. Beyond the fold, faces are shifted by one.
  bool locate(int &x, int &y, int on_east = 0, int on_north = 0) const {
    if (y >= ny) y = 2 * ny - 1 - y - on_north, x = -1 - x - on_east;
    if (x < 0 || x >= nx) x = (x % nx + nx) % nx;
    return y >= 0;
  }

  bool is_sea(int x, int y) const { return locate(x, y) && constants[y * nx + x] > 0; }

  // The smallest box that holds the sea of `b`.
  Box trimmed(Box b) const {
    int west = b.nx, east = -1, south = b.ny, north = -1;
    EACH(j, b.ny) EACH(i, b.nx)
      if (is_sea(b.x + i, b.y + j)) west = min(west, i), east = max(east, i), south = min(south, j), north = j;
    if (east < 0) return {b.x, b.y, 0, 0, b.owner};
    return {b.x + west, b.y + south, east - west + 1, north - south + 1, b.owner};
  }

  // In columns of water. The kernels' loops run from a row's first sea to its last, and partly over the margins.
  double cost(Box b) const {
    if (!b.nx) return 0;
    double sum = 0.04 * (b.nx + 4) * (b.ny + 4);
    for (int j = -1; j <= b.ny; j++) {
      int first = 0, last = b.nx - 1;
      while (first <= last && !is_sea(b.x + first, b.y + j)) first++;
      while (last > first && !is_sea(b.x + last, b.y + j)) last--;
      if (first <= last) sum += (last - first + 7) * (j < 0 || j == b.ny ? 0.6 : 1);
    }
    return sum;
  }

  // Cuts `b` into `n` boxes of equal weight.
  void bisect(Box b, int n, const vector<double> &weight, vector<Box> &all) const {
    b = trimmed(b), b.owner = all.size();
    if (n == 1) return all.push_back(b);
    bool is_wide = b.nx > 1.5 * b.ny;
    vector<double> lines(is_wide ? b.nx : b.ny);
    double total = 0, sum = 0;
    EACH(j, b.ny) EACH(i, b.nx) lines[is_wide ? i : j] += weight[(b.y + j) * nx + b.x + i];
    for (double line : lines) total += line;
    int cut = 0;
    while (sum + lines[cut] / 2 < total * (n / 2) / n) sum += lines[cut++];
    bisect(is_wide ? Box{b.x, b.y, cut, b.ny} : Box{b.x, b.y, b.nx, cut}, n / 2, weight, all);
    bisect(is_wide ? Box{b.x + cut, b.y, b.nx - cut, b.ny} : Box{b.x, b.y + cut, b.nx, b.ny - cut}, n - n / 2, weight, all);
  }

  // Uneven blocks of about equal cost, counting a rim of so many cells. Costly blocks get heavier, and are cut again.
  vector<Box> balanced_blocks(int n, int rim) const {
    vector<double> weight(nx * ny);
    EACH(cell, nx * ny) weight[cell] = constants[cell] > 0;
    vector<Box> best;
    double least = INFINITY;
    EACH(attempt, 25) {
      vector<Box> all;
      double worst = 0, mean = 0;
      bisect({0, 0, nx, ny}, n, weight, all);
      for (Box b : all) worst = max(worst, cost(b.grown(rim))), mean += cost(b.grown(rim)) / n;
      if (worst < least) least = worst, best = all;
      for (Box b : all) {
        double factor = pow(cost(b.grown(rim)) / mean, 0.6);
        EACH(j, b.ny) EACH(i, b.nx) weight[(b.y + j) * nx + b.x + i] *= factor;
      }
    }
    return best;
  }

  // Tiles that fit the coasts: `area` is cut into bands, and each band wherever that costs least.
  vector<Box> coast_tiles(Box area, int nx_max, int ny_max) const {
    vector<Box> all;
    int bands = (area.ny + ny_max - 1) / ny_max, unit = nx_max > 128 ? 8 : nx_max > 48 ? 4 : 2;
    int n = (area.nx + unit - 1) / unit;
    EACH(band, bands) {
      int south = band * area.ny / bands, rows = (band + 1) * area.ny / bands - south;
      auto piece = [&](int a, int b) {
        return trimmed({area.x + a * unit, area.y + south, min(b * unit, area.nx) - a * unit, rows, area.owner});
      };
      vector<double> least(n + 1, INFINITY);
      vector<int> from(n + 1);
      least[0] = 0;
      for (int b = 1; b <= n; b++)
        for (int a = max(0, b - nx_max / unit); a < b; a++) {
          double own = cost(piece(a, b)), total = least[a] + own + 20 * (own > 0) + 1e-6 * own * own;
          if (total < least[b]) least[b] = total, from[b] = a;
        }
      for (int b = n; b; b = from[b])
        if (piece(from[b], b).nx) all.push_back(piece(from[b], b));
    }
    return all;
  }
};
