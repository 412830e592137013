! Sums the upper and the lower halves of the bits of u, v and t, which is cheaper than fetching them.
integer(c_int) function checksum(task) bind(C)
  use stencil
  implicit none
  type(stencil_task) :: task
  real(c_double), pointer :: u(:, :, :), v(:, :, :), t(:, :, :, :)
  call stencil_read(task, 1, u); call stencil_read(task, 2, v); call stencil_read(task, 3, t)
  call stencil_contribute(task, 1, sum(half(u, 32)) + sum(half(v, 32)) + sum(half(t, 32)))
  call stencil_contribute(task, 2, sum(half(u, 0)) + sum(half(v, 0)) + sum(half(t, 0)))
  checksum = STENCIL_OK
contains
  elemental integer(c_int64_t) function half(item, first_bit)
    real(c_double), intent(in) :: item
    integer, intent(in) :: first_bit
    half = ibits(transfer(item, half), first_bit, 32)
  end function
end function
