! The same model as ocean.py, driven in the usual way by MPI: one block of the grid for each rank.
! It has no checkpoints. mpi_ocean.py builds it, writes its input and runs it.
!
!     mpirun mpi_ocean WORLD RESULT STEPS WARMUP

module decomposition
  use mpi_f08
  use physics, only: dp
  implicit none
  private
  public :: decompose, exchange, nx, ny, west, south

  ! Where in its cell a value lies, as whether it is on the east face and on the north face.
  integer, parameter, public :: AT_T(2) = [0, 0], AT_U(2) = [1, 0], AT_V(2) = [0, 1], AT_F(2) = [1, 1]

  integer, protected :: nx, ny, west, south  ! The block's size, and the cells before it.
  integer :: neighbours(-1:1, -1:1)
  logical :: is_on_fold

contains

  ! Takes the blocks with the shortest edges. They must be equally wide, to face each other across the fold.
  subroutine decompose(columns, rows)
    integer, intent(in) :: columns, rows
    integer :: rank, ranks, px, py, x, y, dx, dy, n
    call MPI_Comm_rank(MPI_COMM_WORLD, rank); call MPI_Comm_size(MPI_COMM_WORLD, ranks)
    px = 1
    do n = 2, ranks
      if (mod(ranks, n) /= 0 .or. mod(columns, n) /= 0) cycle
      if (columns / n + rows * n / ranks < columns / px + rows * px / ranks) px = n
    end do
    py = ranks / px; x = mod(rank, px); y = rank / px
    nx = columns / px; west = x * nx
    south = y * rows / py; ny = (y + 1) * rows / py - south
    is_on_fold = y == py - 1
    do dx = -1, 1
      do dy = -1, 1
        neighbours(dx, dy) = (y + dy) * px + modulo(x + dx, px)
      end do
      if (y == 0) neighbours(dx, -1) = MPI_PROC_NULL
      if (is_on_fold) neighbours(dx, 1) = y * px + modulo(-1 - x - dx, px)
    end do
  end subroutine

  ! Fills the margins of `a`, which are `w` deep, from all eight neighbours at once.
  ! Across the fold the strips are turned by half a circle and multiplied by `sign`.
  subroutine exchange(a, w, planes, point, sign)
    integer, intent(in) :: w, planes, point(2), sign
    real(dp), intent(inout) :: a(1 - w:nx + w, 1 - w:ny + w, planes)
    real(dp), allocatable, asynchronous, target, save :: sent(:), received(:)
    real(dp), pointer, contiguous :: strip(:, :, :)
    type(MPI_Request) :: requests(16)
    integer :: dx, dy, i, j, used, pending, facing, shape(3)

    used = (size(a(:, :, 1)) - nx * ny) * planes
    if (.not. allocated(sent)) allocate (sent(0), received(0))
    if (size(sent) < used) then
      deallocate (sent, received); allocate (sent(used), received(used))
    end if

    used = 0; pending = 0
    do dy = -1, 1
      do dx = -1, 1
        if (.not. has_strip()) cycle
        i = merge(nx - w, 0, dx == 1); j = merge(ny - w, 0, dy == 1)
        strip(1:shape(1), 1:shape(2), 1:planes) => sent(used + 1:)
        if (dy == 1 .and. is_on_fold) then
          j = j - point(2); facing = 3 * dy + dx
          strip = sign * a(i + shape(1):i + 1:-1, j + w:j + 1:-1, :)
        else
          facing = -(3 * dy + dx)
          strip = a(i + 1:i + shape(1), j + 1:j + shape(2), :)
        end if
        call MPI_Irecv(received(used + 1), product(shape), MPI_DOUBLE_PRECISION, neighbours(dx, dy), &
                       4 + 3 * dy + dx, MPI_COMM_WORLD, requests(pending + 1))
        call MPI_Isend(sent(used + 1), product(shape), MPI_DOUBLE_PRECISION, neighbours(dx, dy), &
                       4 + facing, MPI_COMM_WORLD, requests(pending + 2))
        used = used + product(shape); pending = pending + 2
      end do
    end do
    call MPI_Waitall(pending, requests, MPI_STATUSES_IGNORE)

    used = 0
    do dy = -1, 1
      do dx = -1, 1
        if (.not. has_strip()) cycle
        i = merge(-w, dx * nx, dx == -1); j = merge(-w, dy * ny, dy == -1)
        strip(1:shape(1), 1:shape(2), 1:planes) => received(used + 1:)
        a(i + 1:i + shape(1), j + 1:j + shape(2), :) = strip
        used = used + product(shape)
      end do
    end do
    ! A cell's east face is the west face of its image. No routine reads the last column of faces.
    if (is_on_fold .and. point(1) == 1) a(:nx + w - 1, ny + 1:, :) = a(2 - w:, ny + 1:, :)

  contains

    logical function has_strip()
      shape = [merge(nx, w, dx == 0), merge(ny, w, dy == 0), planes]
      has_strip = (dx /= 0 .or. dy /= 0) .and. neighbours(dx, dy) /= MPI_PROC_NULL
    end function
  end subroutine
end module

program mpi_ocean
  use mpi_f08
  use decomposition
  use physics
  implicit none
  real(dp), allocatable :: t(:, :, :, :), dz(:)
  real(dp), allocatable, dimension(:, :, :) :: u, v, eta, flow_east, flow_north, inflow, rise
  real(dp), allocatable, dimension(:, :, :) :: cells, east, north, corners, pivots, gate_east, gate_north
  real(dp) :: dt, tolerance, change, began
  integer :: columns, rows, nz, exchanges_a_round, rounds_max, rank, file, step, steps, warmup, round, rounds, n
  character(4096) :: text

  call MPI_Init(); call MPI_Comm_rank(MPI_COMM_WORLD, rank)
  call get_command_argument(3, text); read (text, *) steps
  call get_command_argument(4, text); read (text, *) warmup
  call get_command_argument(1, text)
  open (newunit=file, file=text, access="stream", action="read")
  read (file) columns, rows, nz, exchanges_a_round, rounds_max
  allocate (dz(nz))
  read (file) dt, tolerance, dz
  call decompose(columns, rows)
  call load(cells, h, 5, AT_T); call load(east, h, 6, AT_U); call load(north, h, 6, AT_V)
  call load(corners, h, 3, AT_F); call load(pivots, wide, 2, AT_T)
  call load(gate_east, wide, 1, AT_U); call load(gate_north, wide, 1, AT_V)
  close (file)
  call zeros(u, h, nz); call zeros(v, h, nz); call zeros(eta, h, 1)
  call zeros(flow_east, h, 1); call zeros(flow_north, h, 1); call zeros(inflow, wide, 1); call zeros(rise, wide, 2)
  allocate (t(1 - h:nx + h, 1 - h:ny + h, nz, 2), source=0.0_dp)
  call initialise(nx, ny, nz, t, cells, dz)
  call exchange(t, h, 2 * nz, AT_T, 1)

  rounds = 0; began = 0
  do step = 0, steps - 1
    if (step == warmup) then
      call MPI_Barrier(MPI_COMM_WORLD); began = MPI_Wtime()
    end if
    call accelerate(nx, ny, nz, u, v, flow_east, flow_north, t, eta, cells, east, north, corners, dz, dt)
    call exchange(flow_east, h, 1, AT_U, -1); call exchange(flow_north, h, 1, AT_V, -1)
    call gather(nx, ny, inflow, flow_east, flow_north, dt)
    call exchange(inflow, wide, 1, AT_T, 1)
    rise = 0
    do round = 1, rounds_max
      do n = 1, exchanges_a_round
        call relax(nx, ny, rise, inflow, pivots, gate_east, gate_north)
        call exchange(rise, wide, 2, AT_T, 1)
      end do
      rounds = rounds + 1
      call MPI_Allreduce(last_change(nx, ny, rise), change, 1, MPI_DOUBLE_PRECISION, MPI_MAX, MPI_COMM_WORLD)
      if (change < tolerance) exit
    end do
    if (round > rounds_max) error stop "the solver did not converge"
    call correct(nx, ny, nz, u, v, rise, east, north, dt)
    call exchange(u, h, nz, AT_U, -1); call exchange(v, h, nz, AT_V, -1)
    call advect(nx, ny, nz, t, eta, u, v, cells, east, north, dz, dt)
    call mix(nx, ny, nz, t, eta, cells, dz, dt)
    call exchange(t, h, 2 * nz, AT_T, 1); call exchange(eta, h, 1, AT_T, 1)
  end do
  call MPI_Barrier(MPI_COMM_WORLD)
  if (rank == 0) print *, MPI_Wtime() - began, rounds
  call get_command_argument(2, text)
  call save(trim(text))
  call MPI_Finalize()

contains

  subroutine zeros(a, w, planes)
    real(dp), allocatable, intent(out) :: a(:, :, :)
    integer, intent(in) :: w, planes
    allocate (a(1 - w:nx + w, 1 - w:ny + w, planes), source=0.0_dp)
  end subroutine

  ! Takes this rank's block of the next array in the file.
  subroutine load(a, w, planes, point)
    real(dp), allocatable, intent(out) :: a(:, :, :)
    integer, intent(in) :: w, planes, point(2)
    real(dp), allocatable :: whole(:, :)
    integer :: plane
    call zeros(a, w, planes)
    allocate (whole(columns, rows))
    do plane = 1, planes
      read (file) whole
      a(1:nx, 1:ny, plane) = whole(west + 1:west + nx, south + 1:south + ny)
    end do
    call exchange(a, w, planes, point, 1)
  end subroutine

  ! Writes eta, u, v and t as one global array of planes.
  subroutine save(path)
    character(*), intent(in) :: path
    real(dp), allocatable :: own(:, :, :)
    type(MPI_Datatype) :: block
    type(MPI_File) :: result
    own = reshape([eta(1:nx, 1:ny, :), u(1:nx, 1:ny, :), v(1:nx, 1:ny, :), t(1:nx, 1:ny, :, :)], [nx, ny, 1 + 4 * nz])
    call MPI_Type_create_subarray(3, [columns, rows, 1 + 4 * nz], shape(own), [west, south, 0], &
                                  MPI_ORDER_FORTRAN, MPI_DOUBLE_PRECISION, block)
    call MPI_Type_commit(block)
    call MPI_File_open(MPI_COMM_WORLD, path, MPI_MODE_CREATE + MPI_MODE_WRONLY, MPI_INFO_NULL, result)
    call MPI_File_set_view(result, 0_MPI_OFFSET_KIND, MPI_DOUBLE_PRECISION, block, "native", MPI_INFO_NULL)
    call MPI_File_write_all(result, own, size(own), MPI_DOUBLE_PRECISION, MPI_STATUS_IGNORE)
    call MPI_File_close(result)
  end subroutine
end program
