! The Fortran tool of `file_programs.py`. A file holds one number, and an absent one counts as 0.

integer(c_int) function act(verb, number, length, codes) bind(C)
  use iso_c_binding
  integer(c_int), value :: verb, number, length
  integer(c_int) :: codes(length)
  integer, parameter :: reads = 0, writes = 1, adds = 2, looks = 3, removes = 4, renames = 5
  character(length) :: both
  character(:), allocatable :: path
  logical :: is_there
  integer :: i, unit

  forall (i = 1:length) both(i:i) = achar(codes(i))
  path = both(:index(both, " ") - 1)
  act = 0
  if (verb == writes) then
    open(newunit=unit, file=path)
    write(unit, "(I0)") number
    close(unit)
    return
  else if (verb > renames) then
    open(newunit=unit, file=path, position="append")
    write(unit, "(I0)") number
    close(unit)
    return
  end if
  inquire(file=path, exist=is_there)
  if (.not. is_there) return
  if (verb == looks) then
    act = 1
  else if (verb == renames) then
    call rename(path, both(len(path) + 2:))
  else
    open(newunit=unit, file=path)
    if (verb /= removes) read(unit, *) act
    if (verb == adds) then
      rewind(unit)
      write(unit, "(I0)") act + number
    end if
    close(unit, status=trim(merge("delete", "keep  ", verb == removes)))
  end if
end function

! Its array holds the row, the verb, the number and the codes of the paths, with `#` for the tile.
integer(c_int) function act_in_tile(task) bind(C)
  use stencil
  type(stencil_task) :: task
  interface
    integer(c_int) function act(verb, number, length, codes) bind(C)
      import
      integer(c_int), value :: verb, number, length
      integer(c_int) :: codes(length)
    end function
  end interface
  real(c_double), pointer :: sums(:, :), given(:)
  integer(c_int), allocatable :: codes(:)

  call stencil_write(task, 1, sums)
  call stencil_read(task, 2, given)
  codes = pack(nint(given(4:)), given(4:) > 0)
  where (codes == iachar("#")) codes = iachar("0") + int(task%partition)
  associate (total => sums(nint(given(1)) + 1, 1))
    total = 3 * total + act(nint(given(2)), nint(given(3)), size(codes), codes)
  end associate
  act_in_tile = STENCIL_OK
end function
