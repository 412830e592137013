! Part of stencil.F90: the procedures for arrays of one type.

  subroutine READ_ITEMS(task, arg, a)
    type(stencil_task) :: task
    integer, intent(in) :: arg
    ITEM, pointer, intent(inout) :: a(..)
    call POINT(a, describe(task, arg, DTYPE, rank(a), 0))
  end subroutine

  subroutine WRITE_ITEMS(task, arg, a)
    type(stencil_task) :: task
    integer, intent(in) :: arg
    ITEM, pointer, intent(inout) :: a(..)
    call POINT(a, describe(task, arg, DTYPE, rank(a), 1))
  end subroutine

  subroutine HALO_ITEMS(task, arg, nth, a, neighbour, side)
    type(stencil_task) :: task
    integer, intent(in) :: arg, nth
    ITEM, pointer, intent(inout) :: a(..)
    integer(c_int64_t), intent(out), optional :: neighbour, side
    call POINT(a, describe_halo(task, arg, nth, DTYPE, rank(a), neighbour, side))
  end subroutine

  subroutine SEND_ITEMS(task, arg, nth, items)
    type(stencil_task) :: task
    integer, intent(in) :: arg, nth
    ITEM, intent(in) :: items(:)
    ITEM, allocatable, target :: packed(:)
    type(array) :: checked
    procedure(send_call), pointer :: f
    checked = describe(task, arg, DTYPE, 1, TO_SEND)
    if (size(items) == 0) return
    allocate (packed(size(items)))
    packed(:) = items
    call c_f_procpointer(task%calls%send, f)
    call f(task, arg, nth, c_loc(packed), size(packed, kind=c_int64_t) * (storage_size(packed) / 8))
  end subroutine

  subroutine POINT(a, d)
    ITEM, pointer, intent(inout) :: a(..)
    type(array), intent(in) :: d
    ITEM, pointer :: all1(:), all2(:, :), all3(:, :, :), all4(:, :, :, :), all5(:, :, :, :, :)
    ! On each axis: the stored length, the part of it to show, and that part's lower bound.
    integer(c_int64_t), dimension(rank(a)) :: stored, from, to, low
    stored = d%shape(rank(a):1:-1) + 2 * d%margin(rank(a):1:-1)
    low = 1 - d%has_halos * d%margin(rank(a):1:-1)
    from = low + d%margin(rank(a):1:-1)
    to = stored + 1 - from
    select rank (a)
    rank (1)
      call c_f_pointer(d%stored, all1, stored)
      a(low(1):) => all1(from(1):to(1))
    rank (2)
      call c_f_pointer(d%stored, all2, stored)
      a(low(1):, low(2):) => all2(from(1):to(1), from(2):to(2))
    rank (3)
      call c_f_pointer(d%stored, all3, stored)
      a(low(1):, low(2):, low(3):) => all3(from(1):to(1), from(2):to(2), from(3):to(3))
    rank (4)
      call c_f_pointer(d%stored, all4, stored)
      a(low(1):, low(2):, low(3):, low(4):) => &
        all4(from(1):to(1), from(2):to(2), from(3):to(3), from(4):to(4))
    rank (5)
      call c_f_pointer(d%stored, all5, stored)
      a(low(1):, low(2):, low(3):, low(4):, low(5):) => &
        all5(from(1):to(1), from(2):to(2), from(3):to(3), from(4):to(4), from(5):to(5))
    rank default
      error stop "stencil: a pointer to a field needs 1 to 5 axes"
    end select
  end subroutine

#ifdef PACK_ITEMS
  ! A `contiguous` argument would not do. gfortran passes a section that `associate` has named to one
  ! as if it had no gaps.
  subroutine PACK_ITEMS(a, packed)
    ITEM, intent(in) :: a(..)
    ITEM, allocatable, intent(out) :: packed(:)
    integer(c_int64_t) :: length(1)
    length = size(a, kind=c_int64_t)
    allocate (packed(length(1)))
    select rank (a)
    rank (0); packed(:) = a
    rank (1); packed(:) = reshape(a, length)
    rank (2); packed(:) = reshape(a, length)
    rank (3); packed(:) = reshape(a, length)
    rank (4); packed(:) = reshape(a, length)
    rank (5); packed(:) = reshape(a, length)
    rank (6); packed(:) = reshape(a, length)
    rank (7); packed(:) = reshape(a, length)
    rank (8); packed(:) = reshape(a, length)
    rank (9); packed(:) = reshape(a, length)
    rank (10); packed(:) = reshape(a, length)
    rank (11); packed(:) = reshape(a, length)
    rank (12); packed(:) = reshape(a, length)
    rank (13); packed(:) = reshape(a, length)
    rank (14); packed(:) = reshape(a, length)
    rank (15); packed(:) = reshape(a, length)
    end select
  end subroutine
#undef PACK_ITEMS
#endif

#undef ITEM
#undef DTYPE
#undef READ_ITEMS
#undef WRITE_ITEMS
#undef HALO_ITEMS
#undef SEND_ITEMS
#undef POINT
