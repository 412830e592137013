! A hydrostatic, Boussinesq ocean on a C grid with fixed levels and an implicit free surface.
!
! These routines know nothing of Stencil or of MPI. Each works on one block of nx by ny cells, and
! expects its caller to have filled the margins that it reads. Level 1 is at the surface.
! u(i, j) is on the east face of cell (i, j), v(i, j) on its north face, and a corner to its north-east.
! Every array is zero on land, and stays so. Loops skip the land at both ends of each row, and
! multiply by a mask elsewhere, so that they vectorise.
!
! The faces on the north fold are stored twice, once for each side. Every expression here is
! bracketed so that turning the grid by half a circle gives the same bits, so the copies agree exactly.
module physics
  use, intrinsic :: iso_c_binding, only: dp => c_double
  implicit none

  ! The margins of most arrays, and the wider ones of the solver's, which makes that many sweeps for
  ! each exchange.
  integer, parameter :: h = 2, wide = 4
  ! The last index of `cells`, `east`, `north` and `corners`, which world.py fills.
  integer, parameter :: LEVELS = 1, PER_AREA = 2, VISCOSITY = 3, CORIOLIS = 4, CLIMATE = 5
  integer, parameter :: LENGTH = 2, PER_LENGTH = 3, DISTANCE = 4, PER_DISTANCE = 5, WIND = 6
  ! The last index of `t`, and that of `pivots`.
  integer, parameter :: TEMPERATURE = 1, SALT = 2, PER_DIAGONAL = 1, OVERSHOOT = 2

  real(dp), parameter :: g = 9.81_dp, reference_density = 1026
  real(dp), parameter :: vertical_viscosity = 2e-3_dp, drag = 1e-3_dp  ! m2/s, and m/s at the floor
  real(dp), parameter :: diffusivity = 1e-5_dp, convection = 1  ! m2/s, in stable and unstable water
  real(dp), parameter :: air_sea_exchange = 1e-5_dp  ! m/s

contains

  ! 1 if level k is water where there are so many levels, and otherwise 0.
  elemental real(dp) function wet(k, count)
    integer, intent(in) :: k
    real(dp), intent(in) :: count
    wet = max(0.0_dp, min(1.0_dp, count - (k - 1)))
  end function

  ! The upward acceleration of water, from a quadratic equation of state.
  elemental real(dp) function buoyancy(celsius, salinity)
    real(dp), intent(in) :: celsius, salinity
    buoyancy = g / reference_density &
               * (0.165_dp * (1 + 0.03_dp * (celsius - 10)) * (celsius - 10) - 0.77_dp * (salinity - 35))
  end function

  ! The slope in a cell, limited so that advection makes no new extremes (monotonised central).
  elemental real(dp) function slope(before, after)
    real(dp), intent(in) :: before, after
    slope = max(0.0_dp, min(2 * before, 2 * after, (before + after) / 2)) &
            + min(0.0_dp, max(2 * before, 2 * after, (before + after) / 2))
  end function

  ! The first and last columns in each row of `sea` that are not zero, for a block with margins of `w`.
  subroutine find_sea(nx, ny, w, sea, first, last)
    integer, intent(in) :: nx, ny, w
    real(dp), intent(in) :: sea(1 - w:nx + w, 1 - w:ny + w)
    integer, intent(out), dimension(1 - w:ny + w) :: first, last
    integer :: i, j
    do j = 1 - w, ny + w
      do i = 1 - w, nx + w
        if (sea(i, j) /= 0) exit
      end do
      first(j) = i
      do i = nx + w, first(j), -1
        if (sea(i, j) /= 0) exit
      end do
      last(j) = i
    end do
  end subroutine

  ! An ocean at rest, whose surface has the climate's temperature and whose depths are cold.
  subroutine initialise(nx, ny, nz, t, cells, dz)
    integer, intent(in) :: nx, ny, nz
    real(dp), intent(out) :: t(1 - h:nx + h, 1 - h:ny + h, nz, 2)
    real(dp), intent(in) :: cells(1 - h:nx + h, 1 - h:ny + h, 5), dz(nz)
    real(dp) :: nearness
    integer :: k
    do k = 1, nz
      nearness = 1 / (1 + (sum(dz(:k - 1)) / 500)**2)
      associate (surface => cells(1:nx, 1:ny, CLIMATE), is_wet => wet(k, cells(1:nx, 1:ny, LEVELS)))
        t(1:nx, 1:ny, k, TEMPERATURE) = is_wet * (1 + nearness * (surface - 1))
        t(1:nx, 1:ny, k, SALT) = is_wet * (34.7_dp + nearness * (surface - 12) / 20)
      end associate
    end do
  end subroutine

  ! Steps u and v by every force but the change in the surface's slope, and sums their flows over depth.
  ! v turns with the new u, which keeps the Coriolis terms stable. Fast water is more viscous, which
  ! keeps the forward step of advection stable. Momentum is not advected vertically.
  subroutine accelerate(nx, ny, nz, u, v, flow_east, flow_north, t, eta, cells, east, north, corners, dz, dt)
    integer, intent(in) :: nx, ny, nz
    real(dp), intent(inout), dimension(1 - h:nx + h, 1 - h:ny + h, nz) :: u, v
    real(dp), intent(out), dimension(1 - h:nx + h, 1 - h:ny + h) :: flow_east, flow_north
    real(dp), intent(in) :: t(1 - h:nx + h, 1 - h:ny + h, nz, 2), eta(1 - h:nx + h, 1 - h:ny + h)
    real(dp), intent(in), dimension(1 - h:nx + h, 1 - h:ny + h, 6) :: east, north
    real(dp), intent(in) :: cells(1 - h:nx + h, 1 - h:ny + h, 5), corners(1 - h:nx + h, 1 - h:ny + h, 3)
    real(dp), intent(in) :: dz(nz), dt
    ! `head` is the pressure plus the kinetic energy, less the viscous stress of divergence.
    real(dp), dimension(1 - h:nx + h, 1 - h:ny + h) :: pressure, head, vorticity, shear, across, along
    real(dp), dimension(nx, ny) :: stress_east, stress_north
    real(dp) :: half_weight, energy, divergence, turning, force, coupling
    integer :: i, j, k, below, first(1 - h:ny + h), last(1 - h:ny + h)

    call find_sea(nx, ny, h, cells(:, :, LEVELS), first, last)
    head = 0; vorticity = 0; shear = 0; across = 0; along = 0
    pressure = g * eta
    stress_east = east(1:nx, 1:ny, WIND); stress_north = north(1:nx, 1:ny, WIND)
    flow_east = 0; flow_north = 0
    do k = 1, nz
      do j = -1, ny + 1
        do i = first(j), min(nx + 1, last(j))
          along(i, j) = u(i, j, k) * east(i, j, LENGTH)
          across(i, j) = v(i, j, k) * north(i, j, LENGTH)
        end do
      end do
      do j = 0, ny + 1
        do i = max(0, first(j)), min(nx + 1, last(j))
          half_weight = -buoyancy(t(i, j, k, TEMPERATURE), t(i, j, k, SALT)) * (dz(k) / 2)
          divergence = ((along(i, j) - along(i - 1, j)) + (across(i, j) - across(i, j - 1))) * cells(i, j, PER_AREA)
          energy = ((u(i, j, k)**2 + u(i - 1, j, k)**2) + (v(i, j, k)**2 + v(i, j - 1, k)**2)) / 4
          head(i, j) = (pressure(i, j) + half_weight) + energy - (cells(i, j, VISCOSITY) + 2 * dt * energy) * divergence
          pressure(i, j) = pressure(i, j) + 2 * half_weight
          vorticity(i, j) = wet(k, corners(i, j, LEVELS)) * corners(i, j, PER_AREA) * ( &
            (v(i + 1, j, k) * north(i + 1, j, DISTANCE) - v(i, j, k) * north(i, j, DISTANCE)) &
            - (u(i, j + 1, k) * east(i, j + 1, DISTANCE) - u(i, j, k) * east(i, j, DISTANCE)))
          energy = ((u(i, j, k)**2 + u(i, j + 1, k)**2) + (v(i, j, k)**2 + v(i + 1, j, k)**2)) / 4
          shear(i, j) = (corners(i, j, VISCOSITY) + 2 * dt * energy) * vorticity(i, j)
        end do
      end do

      ! This reaches into the margins, for the sake of v.
      do j = 1, ny + 1
        do i = max(0, first(j)), min(nx, last(j))
          turning = (cells(i, j, CORIOLIS) * (across(i, j) + across(i, j - 1)) &
                     + cells(i + 1, j, CORIOLIS) * (across(i + 1, j) + across(i + 1, j - 1))) &
                    + (vorticity(i, j) * (across(i, j) + across(i + 1, j)) &
                       + vorticity(i, j - 1) * (across(i, j - 1) + across(i + 1, j - 1)))
          force = (turning / 4 - (head(i + 1, j) - head(i, j))) * east(i, j, PER_DISTANCE) &
                  - (shear(i, j) - shear(i, j - 1)) * east(i, j, PER_LENGTH)
          u(i, j, k) = u(i, j, k) + dt * force * wet(k, east(i, j, LEVELS))
          along(i, j) = u(i, j, k) * east(i, j, LENGTH)
        end do
      end do
      do j = 1, ny
        do i = max(1, first(j)), min(nx, last(j))
          turning = (cells(i, j, CORIOLIS) * (along(i, j) + along(i - 1, j)) &
                     + cells(i, j + 1, CORIOLIS) * (along(i, j + 1) + along(i - 1, j + 1))) &
                    + (vorticity(i, j) * (along(i, j) + along(i, j + 1)) &
                       + vorticity(i - 1, j) * (along(i - 1, j) + along(i - 1, j + 1)))
          force = (-turning / 4 - (head(i, j + 1) - head(i, j))) * north(i, j, PER_DISTANCE) &
                  + (shear(i, j) - shear(i - 1, j)) * north(i, j, PER_LENGTH)
          v(i, j, k) = v(i, j, k) + dt * force * wet(k, north(i, j, LEVELS))
        end do
      end do

      below = min(k + 1, nz)
      coupling = vertical_viscosity / ((dz(k) + dz(below)) / 2)
      call rub(u, flow_east, stress_east, east)
      call rub(v, flow_north, stress_north, north)
    end do

  contains

    ! Applies the stresses above and below level k, passes the lower one down, and adds the level's flow.
    subroutine rub(speed, flow, stress_above, faces)
      real(dp), intent(inout) :: speed(1 - h:nx + h, 1 - h:ny + h, nz), flow(1 - h:nx + h, 1 - h:ny + h)
      real(dp), intent(inout) :: stress_above(nx, ny)
      real(dp), intent(in) :: faces(1 - h:nx + h, 1 - h:ny + h, 6)
      integer :: i, j
      real(dp) :: beneath, stress
      do j = 1, ny
        !GCC$ ivdep
        do i = max(1, first(j)), min(nx, last(j))
          beneath = wet(k + 1, faces(i, j, LEVELS))
          stress = beneath * coupling * (speed(i, j, k) - speed(i, j, below)) + (1 - beneath) * drag * speed(i, j, k)
          speed(i, j, k) = speed(i, j, k) + dt / dz(k) * (stress_above(i, j) - stress) * wet(k, faces(i, j, LEVELS))
          stress_above(i, j) = stress
          flow(i, j) = flow(i, j) + speed(i, j, k) * faces(i, j, LENGTH) * dz(k)
        end do
      end do
    end subroutine
  end subroutine

  ! The volume that these flows would bring to each column in one step.
  subroutine gather(nx, ny, inflow, flow_east, flow_north, dt)
    integer, intent(in) :: nx, ny
    real(dp), intent(inout) :: inflow(1 - wide:nx + wide, 1 - wide:ny + wide)
    real(dp), intent(in), dimension(1 - h:nx + h, 1 - h:ny + h) :: flow_east, flow_north
    real(dp), intent(in) :: dt
    inflow(1:nx, 1:ny) = -dt * ((flow_east(1:nx, 1:ny) - flow_east(0:nx - 1, 1:ny)) &
                                + (flow_north(1:nx, 1:ny) - flow_north(1:nx, 0:ny - 1)))
  end subroutine

  ! Makes `wide` sweeps towards the rise of the surface that holds the inflow, less what its slope
  ! drives out again through each face's gate. The method is Chebyshev's with its weights at their limit,
  ! so it needs no dot products. `rise` holds the last two iterates, and each sweep uses up one cell of margin.
  subroutine relax(nx, ny, rise, inflow, pivots, gate_east, gate_north)
    integer, intent(in) :: nx, ny
    real(dp), intent(inout) :: rise(1 - wide:nx + wide, 1 - wide:ny + wide, 2)
    real(dp), intent(in) :: pivots(1 - wide:nx + wide, 1 - wide:ny + wide, 2)
    real(dp), intent(in), dimension(1 - wide:nx + wide, 1 - wide:ny + wide) :: inflow, gate_east, gate_north
    integer :: reach, first(1 - wide:ny + wide), last(1 - wide:ny + wide)
    call find_sea(nx, ny, wide, pivots(:, :, PER_DIAGONAL), first, last)
    do reach = wide - 1, 1, -2
      call sweep(rise(:, :, 2), rise(:, :, 1), reach)
      call sweep(rise(:, :, 1), rise(:, :, 2), reach - 1)
    end do

  contains

    subroutine sweep(older, x, reach)
      real(dp), intent(inout) :: older(1 - wide:nx + wide, 1 - wide:ny + wide)
      real(dp), intent(in) :: x(1 - wide:nx + wide, 1 - wide:ny + wide)
      integer, intent(in) :: reach
      real(dp) :: jacobi
      integer :: i, j
      do j = 1 - reach, ny + reach
        do i = max(1 - reach, first(j)), min(nx + reach, last(j))
          jacobi = pivots(i, j, PER_DIAGONAL) * (inflow(i, j) &
                   + ((gate_east(i, j) * x(i + 1, j) + gate_east(i - 1, j) * x(i - 1, j)) &
                      + (gate_north(i, j) * x(i, j + 1) + gate_north(i, j - 1) * x(i, j - 1))))
          older(i, j) = older(i, j) + pivots(i, j, OVERSHOOT) * (jacobi - older(i, j))
        end do
      end do
    end subroutine
  end subroutine

  ! The most that the last sweep has moved the surface.
  real(dp) function last_change(nx, ny, rise)
    integer, intent(in) :: nx, ny
    real(dp), intent(in) :: rise(1 - wide:nx + wide, 1 - wide:ny + wide, 2)
    real(dp) :: changes(nx)
    integer :: j
    changes = 0
    do j = 1, ny
      changes = max(changes, abs(rise(1:nx, j, 1) - rise(1:nx, j, 2)))
    end do
    last_change = maxval(changes)
  end function

  ! Gives u and v the push of the rise's slope.
  subroutine correct(nx, ny, nz, u, v, rise, east, north, dt)
    integer, intent(in) :: nx, ny, nz
    real(dp), intent(inout), dimension(1 - h:nx + h, 1 - h:ny + h, nz) :: u, v
    real(dp), intent(in) :: rise(1 - wide:nx + wide, 1 - wide:ny + wide), dt
    real(dp), intent(in), dimension(1 - h:nx + h, 1 - h:ny + h, 6) :: east, north
    real(dp), dimension(nx, ny) :: push_east, push_north
    integer :: i, j, k, first(1 - h:ny + h), last(1 - h:ny + h)
    call find_sea(nx, ny, h, east(:, :, LENGTH), first, last)
    push_east = g * dt * (rise(1:nx, 1:ny) - rise(2:nx + 1, 1:ny)) * east(1:nx, 1:ny, PER_DISTANCE)
    push_north = g * dt * (rise(1:nx, 1:ny) - rise(1:nx, 2:ny + 1)) * north(1:nx, 1:ny, PER_DISTANCE)
    do k = 1, nz
      do j = 1, ny
        do i = max(1, first(j)), min(nx, last(j))
          u(i, j, k) = u(i, j, k) + push_east(i, j) * wet(k, east(i, j, LEVELS))
          v(i, j, k) = v(i, j, k) + push_north(i, j) * wet(k, north(i, j, LEVELS))
        end do
      end do
    end do
  end subroutine

  ! Carries the tracers with the flow, from the floor up, and raises the surface by what is left over.
  ! What leaves one cell enters another, so volume, heat and salt are conserved however early the solver stopped.
  subroutine advect(nx, ny, nz, t, eta, u, v, cells, east, north, dz, dt)
    integer, intent(in) :: nx, ny, nz
    real(dp), intent(inout) :: t(1 - h:nx + h, 1 - h:ny + h, nz, 2), eta(1 - h:nx + h, 1 - h:ny + h)
    real(dp), intent(in), dimension(1 - h:nx + h, 1 - h:ny + h, nz) :: u, v
    real(dp), intent(in), dimension(1 - h:nx + h, 1 - h:ny + h, 6) :: east, north
    real(dp), intent(in) :: cells(1 - h:nx + h, 1 - h:ny + h, 5), dz(nz), dt
    ! Flows are volumes a second. `lift` is how far the water at the top of a cell rises in a step.
    real(dp), dimension(1 - h:nx + h, 1 - h:ny + h) :: flow_east, flow_north, slopes, flux_east, flux_north
    real(dp) :: lift(nx, ny), from_below(nx, ny, 2), upward, gain
    integer :: i, j, k, n, first(1 - h:ny + h), last(1 - h:ny + h)

    call find_sea(nx, ny, h, cells(:, :, LEVELS), first, last)
    flow_east = 0; flow_north = 0; slopes = 0; flux_east = 0; flux_north = 0; lift = 0; from_below = 0
    do k = nz, 1, -1
      do j = 0, ny
        do i = max(0, first(j)), min(nx, last(j))
          flow_east(i, j) = u(i, j, k) * east(i, j, LENGTH) * dz(k)
          flow_north(i, j) = v(i, j, k) * north(i, j, LENGTH) * dz(k)
        end do
        if (j == 0) cycle
        do i = max(1, first(j)), min(nx, last(j))
          lift(i, j) = lift(i, j) - dt * cells(i, j, PER_AREA) &
                       * ((flow_east(i, j) - flow_east(i - 1, j)) + (flow_north(i, j) - flow_north(i, j - 1)))
        end do
      end do
      do n = 1, 2
        call fluxes(flux_east, t(:, :, k, n), u(:, :, k), flow_east, east, 1, 0)
        call fluxes(flux_north, t(:, :, k, n), v(:, :, k), flow_north, north, 0, 1)
        do j = 1, ny
          do i = max(1, first(j)), min(nx, last(j))
            gain = from_below(i, j, n) - dt * cells(i, j, PER_AREA) &
                   * ((flux_east(i, j) - flux_east(i - 1, j)) + (flux_north(i, j) - flux_north(i, j - 1)))
            if (k > 1) then
              upward = max(lift(i, j), 0.0_dp) * t(i, j, k, n) + min(lift(i, j), 0.0_dp) * t(i, j, k - 1, n)
              t(i, j, k, n) = t(i, j, k, n) + (gain - upward) * (1 / dz(k))
              from_below(i, j, n) = upward
            else
              t(i, j, k, n) = t(i, j, k, n) + (gain - lift(i, j) * t(i, j, k, n)) / (dz(k) + eta(i, j) + lift(i, j))
            end if
          end do
        end do
      end do
    end do
    eta(1:nx, 1:ny) = eta(1:nx, 1:ny) + lift

  contains

    ! The flux of one level of a tracer through the faces between (i, j) and (i + di, j + dj).
    subroutine fluxes(flux, tracer, speed, flow, faces, di, dj)
      real(dp), intent(out) :: flux(1 - h:nx + h, 1 - h:ny + h)
      real(dp), intent(in), dimension(1 - h:nx + h, 1 - h:ny + h) :: tracer, speed, flow
      real(dp), intent(in) :: faces(1 - h:nx + h, 1 - h:ny + h, 6)
      integer, intent(in) :: di, dj
      real(dp) :: reach
      integer :: i, j
      do j = 1 - dj, ny + dj
        do i = max(1 - di, first(j)), min(nx + di, last(j))
          slopes(i, j) = slope((tracer(i, j) - tracer(i - di, j - dj)) * wet(k, faces(i - di, j - dj, LEVELS)), &
                               (tracer(i + di, j + dj) - tracer(i, j)) * wet(k, faces(i, j, LEVELS)))
        end do
      end do
      do j = 1 - dj, ny
        do i = max(1 - di, first(j)), min(nx, last(j))
          reach = (1 - abs(speed(i, j)) * dt * faces(i, j, PER_DISTANCE)) / 2
          flux(i, j) = max(flow(i, j), 0.0_dp) * (tracer(i, j) + reach * slopes(i, j)) &
                       + min(flow(i, j), 0.0_dp) * (tracer(i + di, j + dj) - reach * slopes(i + di, j + dj))
        end do
      end do
    end subroutine
  end subroutine

  ! Warms or cools the surface, and mixes each column implicitly, much faster where it is unstable.
  subroutine mix(nx, ny, nz, t, eta, cells, dz, dt)
    integer, intent(in) :: nx, ny, nz
    real(dp), intent(inout) :: t(1 - h:nx + h, 1 - h:ny + h, nz, 2)
    real(dp), intent(in) :: eta(1 - h:nx + h, 1 - h:ny + h), cells(1 - h:nx + h, 1 - h:ny + h, 5), dz(nz), dt
    integer :: j, first(1 - h:ny + h), last(1 - h:ny + h)
    call find_sea(nx, ny, h, cells(:, :, LEVELS), first, last)
    do j = 1, ny
      call mix_row(max(1, first(j)), min(nx, last(j)))
    end do

  contains

    ! The tridiagonal system is solved for each level's change, which loses less to rounding.
    subroutine mix_row(a, b)
      integer, intent(in) :: a, b
      real(dp) :: exchange(a:b, 0:nz), ratio(a:b, 0:nz), change(a:b, 0:nz + 1, 2), per_pivot(a:b), thickness(a:b)
      integer :: k, n
      exchange(:, 0) = 0; exchange(:, nz) = 0; ratio(:, 0) = 0; change(:, 0, :) = 0; change(:, nz + 1, :) = 0
      thickness = dz(1) + eta(a:b, j)
      t(a:b, j, 1, TEMPERATURE) = t(a:b, j, 1, TEMPERATURE) &
        + dt * air_sea_exchange * (cells(a:b, j, CLIMATE) - t(a:b, j, 1, TEMPERATURE)) / thickness
      do k = 1, nz - 1
        exchange(:, k) = wet(k + 1, cells(a:b, j, LEVELS)) * (dt / ((dz(k) + dz(k + 1)) / 2)) &
          * merge(convection, diffusivity, buoyancy(t(a:b, j, k, TEMPERATURE), t(a:b, j, k, SALT)) &
                                           < buoyancy(t(a:b, j, k + 1, TEMPERATURE), t(a:b, j, k + 1, SALT)))
      end do
      do k = 1, nz
        if (k > 1) thickness = dz(k)
        per_pivot = 1 / (thickness + exchange(:, k) + exchange(:, k - 1) * (1 - ratio(:, k - 1)))
        ratio(:, k) = exchange(:, k) * per_pivot
        do n = 1, 2
          change(:, k, n) = per_pivot * (exchange(:, k) * (t(a:b, j, min(k + 1, nz), n) - t(a:b, j, k, n)) &
            + exchange(:, k - 1) * (t(a:b, j, max(k - 1, 1), n) - t(a:b, j, k, n) + change(:, k - 1, n)))
        end do
      end do
      do n = 1, 2
        do k = nz, 1, -1
          change(:, k, n) = change(:, k, n) + ratio(:, k) * change(:, k + 1, n)
          t(a:b, j, k, n) = t(a:b, j, k, n) + change(:, k, n)
        end do
      end do
    end subroutine
  end subroutine
end module
