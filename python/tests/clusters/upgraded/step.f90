integer(c_int) function step(task) bind(C)
  use stencil
  type(stencil_task) :: task
  real(c_double), pointer :: u(:, :)
  call stencil_write(task, 1, u)
  u = max(u, 0d0) + 1
  call stencil_contribute(task, 1, u)
  step = STENCIL_OK
end function
