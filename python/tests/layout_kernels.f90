! The kernels of layout_model.py, as an MPI code would have them: routines whose arrays have explicit
! shapes, with margins. Each has a wrapper that picks up its arguments.
module layout_kernels
  use stencil
  implicit none
  integer, parameter :: tracers = 2, levels = 3, rows = 24, columns = 30
contains

  subroutine set_bounds(nx, ny, x0, y0, wraps, t)
    integer, intent(in) :: nx, ny, x0, y0
    logical, intent(in) :: wraps
    real(c_double), intent(inout) :: t(-1:nx + 2, -1:ny + 2, levels, tracers)
    real(c_double) :: old(-1:nx + 2, -1:ny + 2, levels, tracers)
    integer :: i, j, near_i, near_j
    old = t
    do j = -1, ny + 2
      do i = -1, nx + 2
        near_j = min(max(y0 + j, 1), rows) - y0
        near_i = merge(i, min(max(x0 + i, 1), columns) - x0, wraps)
        t(i, j, :, :) = 0.25d0 * old(i, j, :, :) + 0.5d0 * old(near_i, near_j, :, :)
      end do
    end do
    t(1:nx, 1:ny, :, :) = 0.5d0 * old(1:nx, 1:ny, :, :) &
      + 0.25d0 * (old(3:nx + 2, -1:ny - 2, :, :) + old(0:nx - 1, 3:ny + 2, :, :))
  end subroutine

  subroutine find_flux(nx, ny, flux, u, v)
    integer, intent(in) :: nx, ny
    real(c_double), intent(out) :: flux(0:nx + 1, 0:ny + 1, levels)
    real(c_double), intent(in) :: u(0:nx + 2, 0:ny + 1, levels), v(-1:nx + 2, levels, -1:ny + 3)
    integer :: k
    flux = u(1:nx + 2, :, :) - u(0:nx + 1, :, :)
    do k = 1, levels
      flux(1:nx, 1:ny, k) = 0.125d0 * (flux(0:nx - 1, 0:ny - 1, k) + flux(2:nx + 1, 2:ny + 1, k)) &
        + 0.0625d0 * (v(1:nx, k, 4:ny + 3) - v(3:nx + 2, k, -1:ny - 2))
    end do
  end subroutine

  integer(c_int) function bounds(task) bind(C)
    type(stencil_task) :: task
    real(c_double), pointer :: t(:, :, :, :)
    call stencil_write(task, 2, t)
    if (.not. is_contiguous(t)) call stencil_fail(task, "t would be copied")
    call set_bounds(size(t, 1) - 4, size(t, 2) - 4, stencil_origin(task, 2, 1), &
      stencil_origin(task, 2, 2), stencil_integer(task, 3) /= 0, t)
    bounds = STENCIL_OK
  end function

  integer(c_int) function accelerate(task) bind(C)
    type(stencil_task) :: task
    real(c_double), pointer :: u(:, :, :), v(:, :, :), t(:, :, :, :), h(:, :)
    integer :: nx, ny, k
    call stencil_write(task, 1, u)
    call stencil_write(task, 2, v)
    call stencil_read(task, 3, t)
    call stencil_read(task, 4, h)
    if (.not. is_contiguous(u)) call stencil_fail(task, "u would be copied")
    nx = size(v, 1)
    ny = size(v, 3) - 1
    u(1:nx + 1, 1:ny, :) = 0.5d0 * u(1:nx + 1, 1:ny, :) + (t(1:nx + 1, 1:ny, :, 1) - t(0:nx, 1:ny, :, 2))
    do k = 1, levels
      v(:, k, :) = 0.5d0 * v(:, k, :) + (h(1:nx, 1:ny + 1) - h(1:nx, 0:ny))
    end do
    accelerate = STENCIL_OK
  end function

  integer(c_int) function transport(task) bind(C)
    type(stencil_task) :: task
    real(c_double), pointer :: flux(:, :, :), u(:, :, :), v(:, :, :)
    call stencil_write(task, 1, flux)
    call stencil_read(task, 2, u)
    call stencil_read(task, 3, v)
    call find_flux(size(flux, 1) - 2, size(flux, 2) - 2, flux, u, v)
    transport = STENCIL_OK
  end function

  integer(c_int) function surface(task) bind(C)
    type(stencil_task) :: task
    real(c_double), pointer :: h(:, :), flux(:, :, :), u(:, :, :), v(:, :, :)
    integer :: nx, ny
    call stencil_write(task, 1, h)
    call stencil_read(task, 2, flux)
    call stencil_read(task, 3, u)
    call stencil_read(task, 4, v)
    nx = size(h, 1)
    ny = size(h, 2)
    h = 0.5d0 * h + 0.125d0 * (flux(1:nx, 1:ny, 1) + flux(1:nx, 1:ny, levels) + u(2:, :, 2) + v(:, 3, 2:))
    call stencil_contribute(task, 1, h)
    call stencil_contribute(task, 2, flux(1:nx, 1:ny, :))
    call stencil_contribute(task, 3, u)
    call stencil_contribute(task, 4, v)
    surface = STENCIL_OK
  end function
end module
