! Stencil's side of physics.f90: each kernel picks up the arguments of its launch, and passes them on.
! Fields come with their margins, so they are the contiguous arrays that those routines declare.
! Declare a pointer `contiguous` only if its field is launched with halo() or padded().
module kernels
  use stencil
  use physics
  implicit none

contains

  ! The number of cells along one axis of an array with margins of `h`.
  integer function inside(array, axis)
    real(dp), intent(in) :: array(..)
    integer, intent(in) :: axis
    inside = size(array, axis) - 2 * h
  end function

  integer(c_int) function start(task) bind(C)
    type(stencil_task) :: task
    real(dp), pointer, contiguous :: t(:, :, :, :), cells(:, :, :), dz(:)
    call stencil_write(task, 1, t); call stencil_read(task, 2, cells); call stencil_read(task, 3, dz)
    call initialise(inside(t, 1), inside(t, 2), size(dz), t, cells, dz)
    start = STENCIL_OK
  end function

  integer(c_int) function momentum(task) bind(C)
    type(stencil_task) :: task
    real(dp), pointer, contiguous :: t(:, :, :, :), flow_east(:, :), flow_north(:, :), eta(:, :), dz(:)
    real(dp), pointer, contiguous, dimension(:, :, :) :: u, v, cells, east, north, corners
    call stencil_write(task, 1, u); call stencil_write(task, 2, v)
    call stencil_write(task, 3, flow_east); call stencil_write(task, 4, flow_north)
    call stencil_read(task, 5, t); call stencil_read(task, 6, eta); call stencil_read(task, 7, cells)
    call stencil_read(task, 8, east); call stencil_read(task, 9, north); call stencil_read(task, 10, corners)
    call stencil_read(task, 11, dz)
    call accelerate(inside(u, 1), inside(u, 2), size(dz), u, v, flow_east, flow_north, t, eta, &
                    cells, east, north, corners, dz, stencil_real(task, 12))
    momentum = STENCIL_OK
  end function

  ! Its second argument, the rise, is an output, and so starts at zero.
  integer(c_int) function begin_solve(task) bind(C)
    type(stencil_task) :: task
    real(dp), pointer, contiguous, dimension(:, :) :: inflow, flow_east, flow_north
    call stencil_write(task, 1, inflow); call stencil_read(task, 3, flow_east); call stencil_read(task, 4, flow_north)
    call gather(inside(flow_east, 1), inside(flow_east, 2), inflow, flow_east, flow_north, stencil_real(task, 5))
    begin_solve = STENCIL_OK
  end function

  integer(c_int) function sweeps(task) bind(C)
    type(stencil_task) :: task
    real(dp), pointer, contiguous :: rise(:, :, :), inflow(:, :), pivots(:, :, :), gate_east(:, :), gate_north(:, :)
    call stencil_write(task, 1, rise); call stencil_read(task, 2, inflow); call stencil_read(task, 3, pivots)
    call stencil_read(task, 4, gate_east); call stencil_read(task, 5, gate_north)
    call relax(size(rise, 1) - 2 * wide, size(rise, 2) - 2 * wide, rise, inflow, pivots, gate_east, gate_north)
    sweeps = STENCIL_OK
  end function

  integer(c_int) function change(task) bind(C)
    type(stencil_task) :: task
    real(dp), pointer, contiguous :: rise(:, :, :)
    call stencil_read(task, 1, rise)
    call stencil_subtotal(task)  ! Nothing changes on land, so land is never the maximum.
    call stencil_contribute(task, 1, last_change(size(rise, 1) - 2 * wide, size(rise, 2) - 2 * wide, rise))
    change = STENCIL_OK
  end function

  integer(c_int) function end_solve(task) bind(C)
    type(stencil_task) :: task
    real(dp), pointer, contiguous, dimension(:, :, :) :: u, v, rise, east, north
    call stencil_write(task, 1, u); call stencil_write(task, 2, v); call stencil_read(task, 3, rise)
    call stencil_read(task, 4, east); call stencil_read(task, 5, north)
    call correct(inside(u, 1), inside(u, 2), size(u, 3), u, v, rise, east, north, stencil_real(task, 6))
    end_solve = STENCIL_OK
  end function

  integer(c_int) function tracers(task) bind(C)
    type(stencil_task) :: task
    real(dp), pointer, contiguous :: t(:, :, :, :), eta(:, :), dz(:)
    real(dp), pointer, contiguous, dimension(:, :, :) :: u, v, cells, east, north
    call stencil_write(task, 1, t); call stencil_write(task, 2, eta)
    call stencil_read(task, 3, u); call stencil_read(task, 4, v); call stencil_read(task, 5, cells)
    call stencil_read(task, 6, east); call stencil_read(task, 7, north); call stencil_read(task, 8, dz)
    call advect(inside(t, 1), inside(t, 2), size(dz), t, eta, u, v, cells, east, north, dz, stencil_real(task, 9))
    call mix(inside(t, 1), inside(t, 2), size(dz), t, eta, cells, dz, stencil_real(task, 9))
    tracers = STENCIL_OK
  end function

  ! The volume, heat and salt of each level. Stencil leaves land out of the sums, which are exact.
  integer(c_int) function inventory(task) bind(C)
    type(stencil_task) :: task
    real(dp), pointer :: t(:, :, :, :), eta(:, :), cells(:, :, :), dz(:)
    real(dp), allocatable :: volume(:, :)
    integer :: k
    call stencil_read(task, 1, t); call stencil_read(task, 2, eta)
    call stencil_read(task, 3, cells); call stencil_read(task, 4, dz)
    do k = 1, size(dz)
      volume = wet(k, cells(:, :, LEVELS)) * (dz(k) + merge(eta, 0.0_dp, k == 1)) / cells(:, :, PER_AREA)
      call stencil_grid_axes(task, [1, 2]); call stencil_contribute(task, 1, volume, bin=k)
      call stencil_grid_axes(task, [1, 2]); call stencil_contribute(task, 2, volume * t(:, :, k, TEMPERATURE), bin=k)
      call stencil_grid_axes(task, [1, 2]); call stencil_contribute(task, 3, volume * t(:, :, k, SALT), bin=k)
    end do
    inventory = STENCIL_OK
  end function
end module
