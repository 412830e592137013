! Stencil kernels in Fortran 2018. Compile this file into the library, before the kernels.
!
!     integer(c_int) function scale(task) bind(C)    ! job.launch(lib.scale, write(u), 0.5)
!       type(stencil_task) :: task
!       real(c_double), pointer :: u(:, :)
!       call stencil_write(task, 1, u)
!       u = u * stencil_real(task, 2)
!       scale = STENCIL_OK
!     end function
!
! Arguments, reductions and neighbours are counted from 1. Axes are NumPy's, reversed: u[j, i] is
! u(i, j). A tile is u(1:nx, 1:ny), and with halos of width 1 it is u(0:nx+1, 0:ny+1).
! With halo() or padded() an array is contiguous. Axes that are not split have no margin: a field
! with dims=("depth", "lat", "lon") is t(0:nx+1, 0:ny+1, 1:nz). A staggered axis is 0:nx+2.
! A call that does not match the launch fails the job with a message, and does not return.
! Each core has its own copy of the library. So module variables and saved ones may hold scratch data
! and constants, but nothing that one task leaves for another. To set constants, define
! `subroutine stencil_init() bind(C)`, which is called once in each copy, before any task. A kernel
! that is launched with numbers alone is a set-up call too, and is repeated in each copy.
module stencil
  use, intrinsic :: iso_c_binding
  implicit none
  private
  public :: c_int, c_int8_t, c_int32_t, c_int64_t, c_float, c_double
  public :: stencil_read, stencil_write, stencil_halo, stencil_origin, stencil_real, stencil_integer
  public :: stencil_contribute, stencil_resize, stencil_neighbours, stencil_reader, stencil_send
  public :: stencil_random, stencil_random_normal, stencil_fail, stencil_interface_version
  public :: stencil_grid_axes, stencil_subtotal

  !> What a kernel returns when it has finished. Anything else, 0 included, fails the job.
  integer(c_int), parameter, public :: STENCIL_OK = int(z'600D')

  integer(c_int), parameter :: U8 = 0, I32 = 1, I64 = 3, F32 = 5, F64 = 6, ANY_ARRAY = -1
  integer(c_int), parameter :: TO_SEND = 2

  type, bind(C) :: calls
    type(c_funptr) :: array, real, integer, contribute, resize
    type(c_funptr) :: neighbours, halo, reader, send, fail, contribute_integers, random
    type(c_funptr) :: contribute_binned, shape_terms, label_terms
  end type

  !> One launch in one partition.
  type, bind(C), public :: stencil_task
    integer(c_int64_t) :: partition, iteration
    integer(c_int64_t), private :: first
    type(calls), private :: calls
  end type

  type, bind(C) :: array
    type(c_ptr) :: data, stored
    integer(c_int64_t), dimension(8) :: shape, stride, origin, margin
    integer(c_int64_t) :: has_halos, neighbour, side
  end type

  !> Points `a` at a field that the kernel does not change, at a NumPy array or a vector of values
  !> that was given to the launch, or at a stencil.noise(). `a` has 1 to 5 axes.
  interface stencil_read
    module procedure read_f64, read_f32, read_i64, read_i32, read_u8
  end interface

  !> Points `a` at a field that was launched with write(), which holds what it held before, or with
  !> out(), which holds zeros.
  interface stencil_write
    module procedure write_f64, write_f32, write_i64, write_i32, write_u8
  end interface

  !> Points `a` at what the nth neighbour shows of a field that is not tiled, or has sent.
  interface stencil_halo
    module procedure halo_f64, halo_f32, halo_i64, halo_i32, halo_u8
  end interface

  !> Sends items of the outbox's type to its nth reader. Several messages to one arrive joined.
  interface stencil_send
    module procedure send_f64, send_f32, send_i64, send_i32, send_u8
  end interface

  !> Adds a term, or an array of them, to one of the launch's reductions. A sum of them is exact,
  !> and is an integer if they all are. On a grid with a mask by cell, give an array with the shape of
  !> the tile's cells or of a field's interior, and land is left out. So are faces that another
  !> tile counts. For a reduction with stencil.Bins, also give `bin`, counted from 1: one for all the
  !> terms, or an array with one for each.
  interface stencil_contribute
    module procedure contribute, contribute_i64, contribute_binned, contribute_binned_i64
  end interface

  abstract interface
    type(array) function array_call(task, arg, a, b, c) bind(C)
      import
      type(stencil_task) :: task
      integer(c_int), value :: arg, a, b, c
    end function
    real(c_double) function real_call(task, arg) bind(C)
      import
      type(stencil_task) :: task
      integer(c_int), value :: arg
    end function
    integer(c_int64_t) function integer_call(task, arg) bind(C)
      import
      type(stencil_task) :: task
      integer(c_int), value :: arg
    end function
    subroutine contribute_call(task, reduction, terms, count) bind(C)
      import
      type(stencil_task) :: task
      integer(c_int), value :: reduction
      type(c_ptr), value :: terms
      integer(c_int64_t), value :: count
    end subroutine
    subroutine contribute_integers_call(task, reduction, terms, count, are_unsigned) bind(C)
      import
      type(stencil_task) :: task
      integer(c_int), value :: reduction, are_unsigned
      type(c_ptr), value :: terms
      integer(c_int64_t), value :: count
    end subroutine
    subroutine binned_call(task, reduction, are_integers, terms, count, bins, bin_count) bind(C)
      import
      type(stencil_task) :: task
      integer(c_int), value :: reduction, are_integers
      type(c_ptr), value :: terms, bins
      integer(c_int64_t), value :: count, bin_count
    end subroutine
    subroutine shape_terms_call(task, lengths, axes) bind(C)
      import
      type(stencil_task) :: task
      integer(c_int64_t), intent(in) :: lengths(*)
      integer(c_int), value :: axes
    end subroutine
    subroutine label_terms_call(task, axes, count) bind(C)
      import
      type(stencil_task) :: task
      integer(c_int), intent(in) :: axes(*)
      integer(c_int), value :: count
    end subroutine
    subroutine random_call(task, arg, is_normal, draws, count) bind(C)
      import
      type(stencil_task) :: task
      integer(c_int), value :: arg, is_normal
      type(c_ptr), value :: draws
      integer(c_int64_t), value :: count
    end subroutine
    subroutine resize_call(task, arg, items) bind(C)
      import
      type(stencil_task) :: task
      integer(c_int), value :: arg
      integer(c_int64_t), value :: items
    end subroutine
    integer(c_int) function neighbours_call(task, arg) bind(C)
      import
      type(stencil_task) :: task
      integer(c_int), value :: arg
    end function
    integer(c_int64_t) function reader_call(task, arg, nth, side) bind(C)
      import
      type(stencil_task) :: task
      integer(c_int), value :: arg, nth
      integer(c_int64_t) :: side
    end function
    subroutine send_call(task, arg, nth, data, bytes) bind(C)
      import
      type(stencil_task) :: task
      integer(c_int), value :: arg, nth
      type(c_ptr), value :: data
      integer(c_int64_t), value :: bytes
    end subroutine
    subroutine fail_call(task, message) bind(C)
      import
      type(stencil_task) :: task
      character(kind=c_char) :: message(*)
    end subroutine
  end interface

contains

  !> Tells the worker which interface the library was built for.
  integer(c_int) function stencil_interface_version() bind(C)
    stencil_interface_version = 4
  end function

  !> The global index, from 0, of the tile's first cell along one of its axes.
  integer function stencil_origin(task, arg, axis)
    type(stencil_task) :: task
    integer, intent(in) :: arg, axis
    type(array) :: d
    d = describe(task, arg, ANY_ARRAY, 0, 0)
    stencil_origin = int(d%origin(count(d%stride /= 0) + 1 - axis))
  end function

  !> A parameter: a Python float or int, or a value.
  real(c_double) function stencil_real(task, arg)
    type(stencil_task) :: task
    integer, intent(in) :: arg
    procedure(real_call), pointer :: f
    task%first = 1
    call c_f_procpointer(task%calls%real, f)
    stencil_real = f(task, arg)
  end function

  !> A parameter: a Python int, or a value that is an integer.
  integer(c_int64_t) function stencil_integer(task, arg)
    type(stencil_task) :: task
    integer, intent(in) :: arg
    procedure(integer_call), pointer :: f
    task%first = 1
    call c_f_procpointer(task%calls%integer, f)
    stencil_integer = f(task, arg)
  end function

  subroutine contribute(task, reduction, terms)
    type(stencil_task) :: task
    integer, intent(in) :: reduction
    real(c_double), intent(in), contiguous, target :: terms(..)
    procedure(contribute_call), pointer :: f
    task%first = 1
    call shape_terms(task, shape(terms, kind=c_int64_t))
    call c_f_procpointer(task%calls%contribute, f)
    call f(task, reduction, c_loc(terms), size(terms, kind=c_int64_t))
  end subroutine

  subroutine contribute_i64(task, reduction, terms)
    type(stencil_task) :: task
    integer, intent(in) :: reduction
    integer(c_int64_t), intent(in), contiguous, target :: terms(..)
    procedure(contribute_integers_call), pointer :: f
    task%first = 1
    call shape_terms(task, shape(terms, kind=c_int64_t))
    call c_f_procpointer(task%calls%contribute_integers, f)
    call f(task, reduction, c_loc(terms), size(terms, kind=c_int64_t), 0)
  end subroutine

  subroutine contribute_binned(task, reduction, terms, bin)
    type(stencil_task) :: task
    integer, intent(in) :: reduction
    real(c_double), intent(in), contiguous, target :: terms(..)
    integer(c_int), intent(in), contiguous, target :: bin(..)
    procedure(binned_call), pointer :: f
    task%first = 1
    call shape_terms(task, shape(terms, kind=c_int64_t))
    call c_f_procpointer(task%calls%contribute_binned, f)
    call f(task, reduction, 0, c_loc(terms), size(terms, kind=c_int64_t), &
           c_loc(bin), size(bin, kind=c_int64_t))
  end subroutine

  subroutine contribute_binned_i64(task, reduction, terms, bin)
    type(stencil_task) :: task
    integer, intent(in) :: reduction
    integer(c_int64_t), intent(in), contiguous, target :: terms(..)
    integer(c_int), intent(in), contiguous, target :: bin(..)
    procedure(binned_call), pointer :: f
    task%first = 1
    call shape_terms(task, shape(terms, kind=c_int64_t))
    call c_f_procpointer(task%calls%contribute_binned, f)
    call f(task, reduction, 1, c_loc(terms), size(terms, kind=c_int64_t), &
           c_loc(bin), size(bin, kind=c_int64_t))
  end subroutine

  subroutine shape_terms(task, lengths)
    type(stencil_task) :: task
    integer(c_int64_t), intent(in) :: lengths(:)
    integer(c_int64_t) :: row_major(15)
    procedure(shape_terms_call), pointer :: f
    row_major(:size(lengths)) = lengths(size(lengths):1:-1)
    call c_f_procpointer(task%calls%shape_terms, f)
    call f(task, row_major, size(lengths))
  end subroutine

  !> Says which axes of the next terms are the grid's, in order, as in [1, 2] for u(:, :, k). They
  !> then have one for each of the tile's cells or faces along those: land is left out, and a shared
  !> face counts once. The shape of the cells or of a field needs no such call, but one level of a
  !> staggered field does.
  subroutine stencil_grid_axes(task, axes)
    type(stencil_task) :: task
    integer, intent(in) :: axes(:)
    procedure(label_terms_call), pointer :: f
    call c_f_procpointer(task%calls%label_terms, f)
    call f(task, int(axes, c_int), size(axes, kind=c_int))
  end subroutine

  !> Says that all of the next terms count, even if there are as many as the tile has cells. Call it
  !> for a histogram, for the packed items of the cells at sea, and for a minimum or a maximum from
  !> which the kernel has left land out itself.
  subroutine stencil_subtotal(task)
    type(stencil_task) :: task
    call stencil_grid_axes(task, [integer ::])
  end subroutine

  !> Fills a number or an array with the next draws of a stencil.random(), uniform in [0, 1).
  subroutine stencil_random(task, arg, draws)
    type(stencil_task) :: task
    integer, intent(in) :: arg
    real(c_double), intent(out), contiguous, target :: draws(..)
    call draw(task, arg, 0, c_loc(draws), size(draws, kind=c_int64_t))
  end subroutine

  !> The same, from the normal distribution with mean 0 and variance 1.
  subroutine stencil_random_normal(task, arg, draws)
    type(stencil_task) :: task
    integer, intent(in) :: arg
    real(c_double), intent(out), contiguous, target :: draws(..)
    call draw(task, arg, 1, c_loc(draws), size(draws, kind=c_int64_t))
  end subroutine

  subroutine draw(task, arg, is_normal, draws, count)
    type(stencil_task) :: task
    integer, intent(in) :: arg, is_normal
    type(c_ptr), intent(in) :: draws
    integer(c_int64_t), intent(in) :: count
    procedure(random_call), pointer :: f
    task%first = 1
    call c_f_procpointer(task%calls%random, f)
    call f(task, arg, is_normal, draws, count)
  end subroutine

  !> Changes the length of a written list; new items are zero. Call stencil_write again afterwards.
  subroutine stencil_resize(task, arg, items)
    type(stencil_task) :: task
    integer, intent(in) :: arg, items
    procedure(resize_call), pointer :: f
    task%first = 1
    call c_f_procpointer(task%calls%resize, f)
    call f(task, arg, int(items, c_int64_t))
  end subroutine

  !> How many halos an argument holds, or how many readers an outbox has.
  integer function stencil_neighbours(task, arg)
    type(stencil_task) :: task
    integer, intent(in) :: arg
    procedure(neighbours_call), pointer :: f
    task%first = 1
    call c_f_procpointer(task%calls%neighbours, f)
    stencil_neighbours = f(task, arg)
  end function

  !> The partition that is an outbox's nth reader.
  integer(c_int64_t) function stencil_reader(task, arg, nth, side)
    type(stencil_task) :: task
    integer, intent(in) :: arg, nth
    integer(c_int64_t), intent(out), optional :: side
    integer(c_int64_t) :: found
    procedure(reader_call), pointer :: f
    task%first = 1
    call c_f_procpointer(task%calls%reader, f)
    stencil_reader = f(task, arg, nth, found)
    if (present(side)) side = found
  end function

  !> Fails the job with this message. It does not return.
  subroutine stencil_fail(task, message)
    type(stencil_task) :: task
    character(*), intent(in) :: message
    procedure(fail_call), pointer :: f
    task%first = 1
    call c_f_procpointer(task%calls%fail, f)
    call f(task, message // c_null_char)
  end subroutine

  type(array) function describe(task, arg, dtype, axes, writes)
    type(stencil_task) :: task
    integer, intent(in) :: arg, dtype, axes, writes
    procedure(array_call), pointer :: f
    task%first = 1
    call c_f_procpointer(task%calls%array, f)
    describe = f(task, arg, dtype, axes, writes)
  end function

  type(array) function describe_halo(task, arg, nth, dtype, axes, neighbour, side) result(d)
    type(stencil_task) :: task
    integer, intent(in) :: arg, nth, dtype, axes
    integer(c_int64_t), intent(out), optional :: neighbour, side
    procedure(array_call), pointer :: f
    task%first = 1
    call c_f_procpointer(task%calls%halo, f)
    d = f(task, arg, nth, dtype, axes)
    if (present(neighbour)) neighbour = d%neighbour
    if (present(side)) side = d%side
  end function

  ! Fortran has no generics, so the preprocessor writes these once for each type.
#define ITEM real(c_double)
#define DTYPE F64
#define READ_ITEMS read_f64
#define WRITE_ITEMS write_f64
#define HALO_ITEMS halo_f64
#define SEND_ITEMS send_f64
#define POINT point_f64
#include "stencil_items.inc"

#define ITEM real(c_float)
#define DTYPE F32
#define READ_ITEMS read_f32
#define WRITE_ITEMS write_f32
#define HALO_ITEMS halo_f32
#define SEND_ITEMS send_f32
#define POINT point_f32
#include "stencil_items.inc"

#define ITEM integer(c_int64_t)
#define DTYPE I64
#define READ_ITEMS read_i64
#define WRITE_ITEMS write_i64
#define HALO_ITEMS halo_i64
#define SEND_ITEMS send_i64
#define POINT point_i64
#include "stencil_items.inc"

#define ITEM integer(c_int32_t)
#define DTYPE I32
#define READ_ITEMS read_i32
#define WRITE_ITEMS write_i32
#define HALO_ITEMS halo_i32
#define SEND_ITEMS send_i32
#define POINT point_i32
#include "stencil_items.inc"

#define ITEM integer(c_int8_t)
#define DTYPE U8
#define READ_ITEMS read_u8
#define WRITE_ITEMS write_u8
#define HALO_ITEMS halo_u8
#define SEND_ITEMS send_u8
#define POINT point_u8
#include "stencil_items.inc"

end module
