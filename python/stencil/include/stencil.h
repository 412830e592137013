/* Stencil kernels in C and C++. There is nothing to link against.
 *
 *     int scale(stencil_task *task) {              // job.launch(lib.scale, write(u), 0.5)
 *       stencil_array u = stencil_write(task, 0, STENCIL_F64, 2);
 *       double factor = stencil_real(task, 1);
 *       for (int64_t i = 0; i < u.shape[0]; i++)
 *         for (int64_t j = 0; j < u.shape[1]; j++) STENCIL_AT2(double, u, i, j) *= factor;
 *       return STENCIL_OK;
 *     }
 *
 * Arguments, reductions and neighbours are counted from 0. A call that does not match the launch
 * fails the job with a message, and does not return. Only the thread that runs a task may make
 * these calls on it.
 *
 * Each core has its own copy of the library. So static variables may hold scratch data, and constants
 * that a constructor, a first call, stencil_init or a launch with numbers alone sets; but
 * nothing that one task leaves for another.
 */
#ifndef STENCIL_H
#define STENCIL_H

#include <stdint.h>

#ifdef __cplusplus
extern "C" {
#endif

#define STENCIL_INTERFACE_VERSION 4

/* What a kernel returns when it has finished. Anything else, 0 included, fails the job. */
#define STENCIL_OK 0x600D

#define STENCIL_AXES_MAX 8

typedef enum {
  STENCIL_U8, /* Also for booleans, which must be 0 or 1. */
  STENCIL_I32,
  STENCIL_U32,
  STENCIL_I64,
  STENCIL_U64,
  STENCIL_F32,
  STENCIL_F64
} stencil_dtype;

/* A row-major array, valid until the kernel returns. Everything is counted in items. With its
 * margins it is contiguous from `stored`. Axes that are not split have none. */
typedef struct {
  void *data;                       /* The first item that is not in a margin. */
  void *stored;                     /* The first item of all. */
  int64_t shape[STENCIL_AXES_MAX];  /* Without margins. */
  int64_t stride[STENCIL_AXES_MAX]; /* 1 on the last axis. */
  int64_t origin[STENCIL_AXES_MAX]; /* The index of `data` in the global array. */
  int64_t margin[STENCIL_AXES_MAX]; /* How many items are stored before and after the shape. */
  int64_t has_halos;                /* Whether margins may be used: with halo() or padded(). */
  int64_t neighbour;                /* For a halo: the partition that it is from. */
  int64_t side;                     /* For a halo on a grid: offsets + 1, as digits in base 3. */
} stencil_array;

#define STENCIL_AT1(type, a, i) (((type *)(a).data)[i])
#define STENCIL_AT2(type, a, i, j) (((type *)(a).data)[(i) * (a).stride[0] + (j)])
#define STENCIL_AT3(type, a, i, j, k) \
  (((type *)(a).data)[(i) * (a).stride[0] + (j) * (a).stride[1] + (k)])
#define STENCIL_AT4(type, a, i, j, k, l) \
  (((type *)(a).data)[(i) * (a).stride[0] + (j) * (a).stride[1] + (k) * (a).stride[2] + (l)])

typedef struct stencil_task stencil_task;

/* Private: use the functions below. */
struct stencil_calls {
  stencil_array (*array)(stencil_task *, int, int, int, int);
  double (*real)(stencil_task *, int);
  int64_t (*integer)(stencil_task *, int);
  void (*contribute)(stencil_task *, int, const double *, int64_t);
  void (*resize)(stencil_task *, int, int64_t);
  int (*neighbours)(stencil_task *, int);
  stencil_array (*halo)(stencil_task *, int, int, int, int);
  int64_t (*reader)(stencil_task *, int, int, int64_t *);
  void (*send)(stencil_task *, int, int, const void *, int64_t);
  void (*fail)(stencil_task *, const char *);
  void (*contribute_integers)(stencil_task *, int, const void *, int64_t, int);
  void (*random)(stencil_task *, int, int, double *, int64_t);
  void (*contribute_binned)(stencil_task *, int, int, const void *, int64_t, const int *, int64_t);
  void (*shape_terms)(stencil_task *, const int64_t *, int);
  void (*label_terms)(stencil_task *, const int *, int);
};

/* One launch in one partition. */
struct stencil_task {
  int64_t partition;
  int64_t iteration;
  int64_t first;              /* Private. */
  struct stencil_calls calls; /* Private. */
};

/* A field that the kernel does not change, a NumPy array that was given to the launch, or the
 * float64 array of a stencil.noise() or of a vector of values. */
static inline stencil_array stencil_read(stencil_task *t, int arg, stencil_dtype dtype, int axes) {
  return t->calls.array(t, arg, dtype, axes, 0);
}

/* A field that was launched with write(), which holds what it held before, or with out(), which
 * holds zeros. */
static inline stencil_array stencil_write(stencil_task *t, int arg, stencil_dtype dtype, int axes) {
  return t->calls.array(t, arg, dtype, axes, 1);
}

/* A parameter: a Python float or int, or a value. */
static inline double stencil_real(stencil_task *t, int arg) { return t->calls.real(t, arg); }

/* A parameter: a Python int, or a value that is an integer. */
static inline int64_t stencil_integer(stencil_task *t, int arg) {
  return t->calls.integer(t, arg);
}

/* Adds terms to one of the launch's reductions. A sum of them is exact. On a grid with a mask by
 * cell, give a whole tile's terms in one call, after stencil_shape_terms, and land is left out. */
static inline void stencil_contribute_all(stencil_task *t, int reduction, const double *terms,
                                          int64_t count) {
  t->calls.contribute(t, reduction, terms, count);
}

/* Gives the shape of the next terms that are contributed, such as a field's `shape`. They are in
 * row-major order. Terms for each cell need this on a grid with land or with staggered fields. */
static inline void stencil_shape_terms(stencil_task *t, const int64_t *shape, int axes) {
  t->calls.shape_terms(t, shape, axes);
}

/* Says which axes of that shape are the grid's, in order. The next terms then have one for each of
 * the tile's cells or faces along those: land is left out, and a shared face counts once. The shape
 * of the cells or of a field needs no such call, but one level of a staggered field does. Without
 * it, a task on a square coastal tile is run twice. */
static inline void stencil_grid_axes(stencil_task *t, const int *axes, int count) {
  t->calls.label_terms(t, axes, count);
}

/* Says that all of the next terms count, even if there are as many as the tile has cells. Call it
 * for a histogram, for the packed items of the cells at sea, and for a minimum or a maximum from
 * which the kernel has left land out itself. */
static inline void stencil_subtotal(stencil_task *t) { t->calls.label_terms(t, 0, 0); }

static inline void stencil_contribute(stencil_task *t, int reduction, double term) {
  stencil_contribute_all(t, reduction, &term, 1);
}

/* The same for integers. If all of a reduction's terms are integers, so is its result. */
static inline void stencil_contribute_i64(stencil_task *t, int reduction, const int64_t *terms,
                                          int64_t count) {
  t->calls.contribute_integers(t, reduction, terms, count, 0);
}

static inline void stencil_contribute_u64(stencil_task *t, int reduction, const uint64_t *terms,
                                          int64_t count) {
  t->calls.contribute_integers(t, reduction, terms, count, 1);
}

/* Adds terms to a reduction with stencil.Bins. `bins` holds the bin of each term, counted from 0.
 * If `bin_count` is 1 and not `count`, it holds the bin of them all. */
static inline void stencil_contribute_binned(stencil_task *t, int reduction, const double *terms,
                                             int64_t count, const int *bins, int64_t bin_count) {
  t->calls.contribute_binned(t, reduction, 0, terms, count, bins, bin_count);
}

static inline void stencil_contribute_binned_i64(stencil_task *t, int reduction,
                                                 const int64_t *terms, int64_t count,
                                                 const int *bins, int64_t bin_count) {
  t->calls.contribute_binned(t, reduction, 1, terms, count, bins, bin_count);
}

/* Fills `draws` with the next numbers of a stencil.random(), uniform in [0, 1). */
static inline void stencil_random(stencil_task *t, int arg, double *draws, int64_t count) {
  t->calls.random(t, arg, 0, draws, count);
}

/* The same, from the normal distribution with mean 0 and variance 1. */
static inline void stencil_random_normal(stencil_task *t, int arg, double *draws, int64_t count) {
  t->calls.random(t, arg, 1, draws, count);
}

/* Changes the length of a written list; new items are zero. Call stencil_write again afterwards. */
static inline void stencil_resize(stencil_task *t, int arg, int64_t items) {
  t->calls.resize(t, arg, items);
}

/* How many halos an argument holds, or how many readers an outbox has. */
static inline int stencil_neighbours(stencil_task *t, int arg) {
  return t->calls.neighbours(t, arg);
}

/* What the nth neighbour shows of a field that is not tiled, or has sent to this partition. */
static inline stencil_array stencil_halo(stencil_task *t, int arg, int nth, stencil_dtype dtype,
                                         int axes) {
  return t->calls.halo(t, arg, nth, dtype, axes);
}

/* The partition that is an outbox's nth reader. Its side goes to `side`, unless that is null. */
static inline int64_t stencil_reader(stencil_task *t, int arg, int nth, int64_t *side) {
  int64_t unwanted;
  return t->calls.reader(t, arg, nth, side ? side : &unwanted);
}

/* Sends items of the outbox's type to its nth reader. Several messages to one arrive joined. */
static inline void stencil_send(stencil_task *t, int arg, int nth, const void *data,
                                int64_t bytes) {
  t->calls.send(t, arg, nth, data, bytes);
}

/* Fails the job with this message. It does not return. */
static inline void stencil_fail(stencil_task *t, const char *message) {
  t->calls.fail(t, message);
}

/* Define this to set constants. It is called once in each copy of the library, before any task. */
void stencil_init(void);

/* Tells the worker which interface the library was built for. */
int stencil_interface_version(void);
__attribute__((weak, visibility("default"))) int stencil_interface_version(void) {
  return STENCIL_INTERFACE_VERSION;
}

#ifdef __cplusplus
}
#endif
#endif
