! A sound kernel. Its compiler packs a row of the input for `add_up`, and afterwards stores it back.
integer(c_int) function copies_out(task) bind(C)
  use stencil
  implicit none
  type(stencil_task) :: task
  real(c_double), pointer :: total(:), u(:, :)
  external add_up
  call stencil_write(task, 1, total)
  call stencil_read(task, 2, u)
  call add_up(u(3, :), size(u, 2), total(1))
  copies_out = STENCIL_OK
end function

subroutine add_up(row, n, total)
  implicit none
  integer :: n
  double precision :: row(n), total
  total = total + sum(row)
end subroutine
