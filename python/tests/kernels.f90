module test_kernels
  use stencil
  implicit none
contains
  integer(c_int) function f_shift(task) bind(C)
    type(stencil_task) :: task
    real(c_double), pointer :: out(:, :), u(:, :)
    integer :: nx, ny, i
    call stencil_write(task, 1, out)
    call stencil_read(task, 2, u)
    nx = size(out, 1); ny = size(out, 2)
    out = u(1:nx, 0:ny - 1) + stencil_real(task, 3) * u(2:nx + 1, 1:ny)
    call stencil_contribute(task, 1, out)
    do i = 1, nx
      out(i, :) = out(i, :) + stencil_integer(task, 4) * (stencil_origin(task, 2, 1) + i - 1)
    end do
    f_shift = STENCIL_OK
  end function

  integer(c_int) function f_send(task) bind(C)
    type(stencil_task) :: task
    integer :: nth
    do nth = 1, stencil_neighbours(task, 1)
      call stencil_send(task, 1, nth, int([task%partition, stencil_reader(task, 1, nth)], c_int32_t))
    end do
    f_send = STENCIL_OK
  end function

  integer(c_int) function f_send_sections(task) bind(C)
    type(stencil_task) :: task
    real(c_double), pointer :: u(:, :)
    call stencil_read(task, 2, u)
    call stencil_send(task, 1, 1, u(1, :))
    call stencil_send(task, 1, 1, u(3:1:-1, 2))
    call stencil_send(task, 1, 1, u(1:0, 1))
    f_send_sections = STENCIL_OK
  end function

  integer(c_int) function f_receive(task) bind(C)
    type(stencil_task) :: task
    integer(c_int32_t), pointer :: list(:), got(:)
    integer(c_int64_t) :: neighbour
    integer :: nth
    call stencil_resize(task, 1, stencil_neighbours(task, 2))
    call stencil_write(task, 1, list)
    do nth = 1, size(list)
      call stencil_halo(task, 2, nth, got, neighbour)
      list(nth) = int(100 * neighbour) + 10 * got(1) + got(2)
    end do
    f_receive = STENCIL_OK
  end function

  integer(c_int) function f_print(task) bind(C)
    type(stencil_task) :: task
    print *, "hello from Fortran"
    f_print = STENCIL_OK
  end function

  integer(c_int) function f_draw(task) bind(C)
    type(stencil_task) :: task
    real(c_double), pointer :: own(:), shared(:), noise(:)
    call stencil_write(task, 1, own); call stencil_write(task, 2, shared)
    call stencil_read(task, 4, noise)
    call stencil_random(task, 3, own(1))
    call stencil_random(task, 3, own(2:))
    shared = noise
    f_draw = STENCIL_OK
  end function

  integer(c_int) function f_draw_normal(task) bind(C)
    type(stencil_task) :: task
    real(c_double), pointer :: u(:)
    call stencil_write(task, 1, u)
    call stencil_random_normal(task, 2, u)
    f_draw_normal = STENCIL_OK
  end function

  integer(c_int) function f_add_integers(task) bind(C)
    type(stencil_task) :: task
    integer(c_int64_t), pointer :: u(:)
    call stencil_read(task, 1, u)
    call stencil_contribute(task, 1, u)
    call stencil_contribute(task, 2, stencil_integer(task, 2))
    f_add_integers = STENCIL_OK
  end function

  integer(c_int) function f_by_band(task) bind(C)
    type(stencil_task) :: task
    real(c_double), pointer :: u(:, :, :), weights(:)
    integer(c_int32_t), pointer :: band(:, :)
    integer :: level
    call stencil_read(task, 1, u); call stencil_read(task, 2, band); call stencil_read(task, 3, weights)
    do level = 1, size(weights)
      call stencil_contribute(task, 1, weights(level) * u(level, :, :), bin=level)
      call stencil_contribute(task, 2, weights(level) * u(level, :, :), bin=band + 1)
    end do
    call stencil_contribute(task, 3, 0_c_int64_t * band + 1, bin=band + 1)
    f_by_band = STENCIL_OK
  end function
end module
