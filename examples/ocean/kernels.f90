! Linear shallow water on a C grid, with a semi-implicit free surface.
!
! eta(i, j) is the surface height in a cell, u(i, j) the flow through its east face, and v(i, j) the
! flow through its north face. A gate is a face's cross-section, and is zero at a coast. Margins
! with no neighbour are zero too, so the edge of the map, and a tile of land, are coasts.
module shallow_water
  use stencil
  implicit none
  integer, parameter :: dp = c_double
  real(dp), parameter :: g = 9.81_dp
  ! How implicit the step is. One half conserves energy; a little more damps the shortest waves.
  real(dp), parameter :: theta = 0.51_dp

contains

  ! How many cells a second the fastest signal crosses.
  integer(c_int) function signal_rate(task) bind(C)
    type(stencil_task) :: task
    real(dp), pointer, dimension(:, :) :: eta, u, v, dx
    real(dp) :: dy, depth
    call stencil_read(task, 1, eta); call stencil_read(task, 2, u); call stencil_read(task, 3, v)
    call stencil_read(task, 4, dx); dy = stencil_real(task, 5); depth = stencil_real(task, 6)
    call stencil_contribute(task, 1, (sqrt(g * (depth + eta)) + abs(u) + abs(v)) / min(dx, dy))
    signal_rate = STENCIL_OK
  end function

  ! Steps u by the old slope, and works out the flux that this would give.
  integer(c_int) function push_east(task) bind(C)
    type(stencil_task) :: task
    real(dp), pointer, dimension(:, :) :: u, flux, v, eta, gate, f, dx
    real(dp) :: dt, turn, change
    integer :: i, j
    call stencil_write(task, 1, u); call stencil_write(task, 2, flux)
    call stencil_read(task, 3, v); call stencil_read(task, 4, eta); call stencil_read(task, 5, gate)
    call stencil_read(task, 6, f); call stencil_read(task, 7, dx); dt = stencil_real(task, 8)
    do j = 1, size(u, 2)
      do i = 1, size(u, 1)
        if (gate(i, j) == 0) cycle
        turn = f(i, j) * (v(i, j) + v(i + 1, j) + v(i, j - 1) + v(i + 1, j - 1)) / 4
        change = dt * (turn - g * (eta(i + 1, j) - eta(i, j)) / dx(i, j))
        flux(i, j) = gate(i, j) * (u(i, j) + theta * change)
        u(i, j) = u(i, j) + change
      end do
    end do
    push_east = STENCIL_OK
  end function

  ! The same for v. It turns with the new u, which keeps the Coriolis terms stable.
  integer(c_int) function push_north(task) bind(C)
    type(stencil_task) :: task
    real(dp), pointer, dimension(:, :) :: v, flux, u, eta, gate, f
    real(dp) :: dy, dt, turn, change
    integer :: i, j
    call stencil_write(task, 1, v); call stencil_write(task, 2, flux)
    call stencil_read(task, 3, u); call stencil_read(task, 4, eta); call stencil_read(task, 5, gate)
    call stencil_read(task, 6, f); dy = stencil_real(task, 7); dt = stencil_real(task, 8)
    do j = 1, size(v, 2)
      do i = 1, size(v, 1)
        if (gate(i, j) == 0) cycle
        turn = -f(i, j) * (u(i, j) + u(i - 1, j) + u(i, j + 1) + u(i - 1, j + 1)) / 4
        change = dt * (turn - g * (eta(i, j + 1) - eta(i, j)) / dy)
        flux(i, j) = gate(i, j) * (v(i, j) + theta * change)
        v(i, j) = v(i, j) + change
      end do
    end do
    push_north = STENCIL_OK
  end function

  ! Starts conjugate gradients for the surface's rise x, with residual r and direction p.
  integer(c_int) function begin_solve(task) bind(C)
    type(stencil_task) :: task
    real(dp), pointer, dimension(:, :) :: x, r, p, east, north, area
    integer :: nx, ny
    call stencil_write(task, 1, x); call stencil_write(task, 2, r); call stencil_write(task, 3, p)
    call stencil_read(task, 4, east); call stencil_read(task, 5, north)
    call stencil_read(task, 6, area)
    nx = size(x, 1); ny = size(x, 2)
    r = -stencil_real(task, 7) * (east(1:nx, 1:ny) - east(0:nx - 1, 1:ny) &
                                  + north(1:nx, 1:ny) - north(1:nx, 0:ny - 1))
    p = r / area
    call stencil_contribute(task, 1, r * p)
    begin_solve = STENCIL_OK
  end function

  ! q = A p, where A turns a rise into the volume that it holds plus the volume that it sheds.
  integer(c_int) function apply_operator(task) bind(C)
    type(stencil_task) :: task
    real(dp), pointer, dimension(:, :) :: q, p, east, north, area, dx
    real(dp) :: dy, k
    integer :: i, j
    call stencil_write(task, 1, q); call stencil_read(task, 2, p)
    call stencil_read(task, 3, east); call stencil_read(task, 4, north)
    call stencil_read(task, 5, area); call stencil_read(task, 6, dx)
    dy = stencil_real(task, 7); k = g * (theta * stencil_real(task, 8))**2
    do j = 1, size(q, 2)
      do i = 1, size(q, 1)
        q(i, j) = area(i, j) * p(i, j) + k * ( &
          (east(i, j) * (p(i, j) - p(i + 1, j)) + east(i - 1, j) * (p(i, j) - p(i - 1, j))) / dx(i, j) &
          + (north(i, j) * (p(i, j) - p(i, j + 1)) + north(i, j - 1) * (p(i, j) - p(i, j - 1))) / dy)
      end do
    end do
    call stencil_contribute(task, 1, p(1:size(q, 1), 1:size(q, 2)) * q)
    apply_operator = STENCIL_OK
  end function

  integer(c_int) function descend(task) bind(C)
    type(stencil_task) :: task
    real(dp), pointer, dimension(:, :) :: x, r, p, q, area
    real(dp) :: alpha
    call stencil_write(task, 1, x); call stencil_write(task, 2, r)
    call stencil_read(task, 3, p); call stencil_read(task, 4, q); call stencil_read(task, 5, area)
    alpha = stencil_real(task, 6)
    x = x + alpha * p
    r = r - alpha * q
    call stencil_contribute(task, 1, r * r / area)
    descend = STENCIL_OK
  end function

  integer(c_int) function redirect(task) bind(C)
    type(stencil_task) :: task
    real(dp), pointer, dimension(:, :) :: p, r, area
    call stencil_write(task, 1, p); call stencil_read(task, 2, r); call stencil_read(task, 3, area)
    p = r / area + stencil_real(task, 4) * p
    redirect = STENCIL_OK
  end function

  ! Raises the surface, and corrects the flow for its new slope. With the residual put back, the
  ! rise is the fluxes' divergence, so volume is conserved however early the solver stopped.
  integer(c_int) function end_step(task) bind(C)
    type(stencil_task) :: task
    real(dp), pointer, dimension(:, :) :: eta, u, v, x, r, east, north, area, dx
    real(dp) :: dy, k
    integer :: nx, ny
    call stencil_write(task, 1, eta); call stencil_write(task, 2, u); call stencil_write(task, 3, v)
    call stencil_read(task, 4, x); call stencil_read(task, 5, r)
    call stencil_read(task, 6, east); call stencil_read(task, 7, north)
    call stencil_read(task, 8, area); call stencil_read(task, 9, dx)
    dy = stencil_real(task, 10); k = theta * g * stencil_real(task, 11)
    nx = size(eta, 1); ny = size(eta, 2)
    eta = eta + x(1:nx, 1:ny) + r / area
    where (east > 0) u = u - k * (x(2:nx + 1, 1:ny) - x(1:nx, 1:ny)) / dx
    where (north > 0) v = v - k * (x(1:nx, 2:ny + 1) - x(1:nx, 1:ny)) / dy
    end_step = STENCIL_OK
  end function

  integer(c_int) function volume(task) bind(C)
    type(stencil_task) :: task
    real(dp), pointer, dimension(:, :) :: eta, area
    call stencil_read(task, 1, eta); call stencil_read(task, 2, area)
    call stencil_contribute(task, 1, eta * area)
    volume = STENCIL_OK
  end function
end module
