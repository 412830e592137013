module mesh_kernels
  use stencil
  implicit none
contains
  integer(c_int) function f_diffuse(task) bind(C)
    type(stencil_task) :: task
    real(c_double), pointer :: next(:, :), t(:, :)
    integer(c_int32_t), pointer :: near(:, :)
    integer :: i, n
    call stencil_write(task, 1, next)
    call stencil_read(task, 2, t)
    call stencil_read(task, 3, near)
    do i = 1, size(near, 2)
      next(:, i) = t(:, i)
      do n = 1, size(near, 1)
        if (near(n, i) > 0) next(:, i) = next(:, i) + 0.1d0 * (t(:, near(n, i)) - t(:, i))
      end do
    end do
    f_diffuse = STENCIL_OK
  end function
end module
