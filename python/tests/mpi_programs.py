"""Writes one list of MPI calls as a program in C, or in any of Fortran's three bindings.

Each rank has straight-line code of its own. It writes what it sees to the file `out.RANK`.
"""

from dataclasses import dataclass

LENGTH = 4000
HANDLES = ("Comm", "Group", "Datatype", "Op", "Request", "File", "Errhandler")
BINDINGS = {
    "mpif.h": "implicit none\ninclude 'mpif.h'",
    "mpi": "use mpi\nimplicit none",
    "mpi_f08": "use mpi_f08\nimplicit none",
}


@dataclass(frozen=True)
class Item:
    """An element of one of the program's arrays. `~item` is its address."""

    array: str
    index: int = 0
    is_address: bool = False

    def __invert__(self) -> "Item":
        return Item(self.array, self.index, True)


@dataclass(frozen=True)
class Whole:
    """One of the program's arrays."""

    array: str


class Ranges(tuple):
    """Triples of a first rank, a last rank and a stride."""


class Wide(int):
    """An MPI_Aint or MPI_Offset."""


# A string is a name. A list is an array that the call reads, and bytes are a text.
Argument = Item | Whole | Ranges | int | str | bytes | list["Argument"]

C_PROGRAM = """
#include <mpi.h>
#include <stdio.h>
enum {{ N = {length} }};
int a[N], b[N], o[16], flag[4], me;
double x[N], y[N];
char text[1000];
MPI_Aint wide[2];
MPI_Status status[32];
FILE *out;
{handles}
void fill(int seed) {{
    for (int i = 0; i < N; i++) {{
        a[i] = (i * i + (seed + 31 * i) * (me + 1)) % 1009 % 23 - 9, b[i] = a[i] + i % 3;
        x[i] = a[i] / 4., y[i] = b[i] / 4.;
    }}
    for (int i = 0; i < 16; i++) o[i] = flag[i % 4] = wide[i % 2] = 0;
}}
void show(int line) {{
    long hash = 0;
    for (int i = 0; i < N; i++) hash = (hash * 31 + b[i] + (long)(y[i] * 65536)) % 1000000007;
    fprintf(out, "%d %ld %ld %ld", line, hash, (long)wide[0], (long)wide[1]);
    for (int i = 0; i < 20; i++) fprintf(out, " %d", i < 16 ? o[i] : flag[i - 16]);
    fprintf(out, "\\n");
}}
void compose(void *left, void *right, int *count, MPI_Datatype *type) {{
    for (int *f = left, *g = right, i = 0; i < *count; i++, f += 2, g += 2)
        g[1] = (f[0] * g[1] + f[1]) & 1023, g[0] = f[0] * g[0] & 1023;
}}
void complain(MPI_Comm *comm, int *code, ...) {{ MPI_Abort(*comm, *code); }}
int main(int argc, char **argv) {{
    MPI_Init_thread(&argc, &argv, MPI_THREAD_SINGLE, o);
    MPI_Comm_rank(MPI_COMM_WORLD, &me);
    sprintf(text, "out.%d", me);
    out = fopen(text, "w");
{body}
    return MPI_Finalize();
}}
"""

FORTRAN_PROGRAM = """
subroutine compose(f, g, count, type)
  integer :: count, type, f(2, count), g(2, count)
  g(2, :) = iand(f(1, :) * g(2, :) + f(2, :), 1023); g(1, :) = iand(f(1, :) * g(1, :), 1023)
end subroutine
subroutine complain(comm, code)
  integer :: comm, code
  error stop
end subroutine
program generated
{binding}
integer, parameter :: N = {length}
integer :: a(0:N - 1), b(0:N - 1), o(0:15), me, e
logical :: flag(0:3)
real(8) :: x(0:N - 1), y(0:N - 1)
character(1000) :: text
integer(MPI_ADDRESS_KIND) :: wide(0:1)
{handles}
call MPI_Init(e)
call MPI_Comm_rank(MPI_COMM_WORLD, me, e)
write (text, "('out.', i0)") me
open (10, file=text)
{body}
call MPI_Finalize(e)
contains
subroutine fill(seed)
  integer :: seed, i
  do i = 0, N - 1
    a(i) = mod(mod(i * i + (seed + 31 * i) * (me + 1), 1009), 23) - 9; b(i) = a(i) + mod(i, 3)
  end do
  x = a / 4d0; y = b / 4d0; o = 0; flag = .false.; wide = 0
end subroutine
subroutine show(line)
  integer :: line, i
  integer(8) :: hash
  hash = 0
  do i = 0, N - 1
    hash = mod(hash * 31 + b(i) + int(y(i) * 65536, 8), 1000000007_8)
  end do
  write (10, "(*(g0, 1x))") line, hash, wide, o, flag, e
end subroutine
end program
"""


class Program:
    """The source of a program in `language`, which is "c" or one of `BINDINGS`."""

    def __init__(self, language: str, ranks: int) -> None:
        self.language, self.is_c = language, language == "c"
        self.lines: list[list[str]] = [[] for _ in range(ranks)]

    def call(self, rank: int, name: str, *arguments: Argument, until_flag: bool = False) -> None:
        words = [self.spell(it) for it in arguments]
        if name.startswith("MPI_") and self.language in ("mpif.h", "mpi"):
            words.append("e")
        call = f"{name}({', '.join(words)})"
        if until_flag:
            self.add(
                rank, f"do {call}; while (!*flag)", f"do\ncall {call}\nif (flag(0)) exit\nend do"
            )
        else:
            self.add(rank, call, f"call {call}")

    def add(self, rank: int, c: str, fortran: str) -> None:
        self.lines[rank].append(f"{c};" if self.is_c else fortran)

    def note_status(self, rank: int, index: int = 0) -> None:
        """Puts a status's source, tag and count of integers into `o`."""
        for place, field in enumerate(["MPI_SOURCE", "MPI_TAG"]):
            is_type = self.language == "mpi_f08"
            value = f"status({index})%{field}" if is_type else f"status({field}, {index})"
            self.add(rank, f"o[{place}] = status[{index}].{field}", f"o({place}) = {value}")
        self.call(rank, "MPI_Get_count", ~Item("status", index), "MPI_INTEGER", ~Item("o", 2))

    def spell(self, argument: Argument) -> str:
        match argument:
            case Item(array, index, is_address) if self.is_c:
                return f"{'&' * is_address}{array}[{index}]"
            case Item(array, index):
                is_matrix = array == "status" and self.language != "mpi_f08"
                return f"{array}({':, ' * is_matrix}{index})"
            case Whole(array):
                return array
            case Ranges() if self.is_c:
                return f"(int[][3]){str([*argument]).translate(str.maketrans('[]()', '{}{}'))}"
            case Ranges():
                return (
                    f"reshape({[it for triple in argument for it in triple]}, [3, {len(argument)}])"
                )
            case list():
                items = ", ".join(map(self.spell, argument or [0]))
                kinds = {Wide: "MPI_Aint", str: "MPI_Datatype", Item: "MPI_Datatype"}
                kind = kinds.get(type(argument[0]), "int") if argument else "int"
                return f"({kind}[]){{{items}}}" if self.is_c else f"[{items}]"
            case bool():
                return str(int(argument)) if self.is_c else f".{argument}."
            case Wide() if not self.is_c:
                return f"{argument}_8"
            case bytes():
                return f'"{argument.decode()}"'
        return str(argument)

    def source(self) -> str:
        if self.is_c:
            handles = [f"MPI_{it} {it}[32];" for it in HANDLES]
        elif self.language == "mpi_f08":
            handles = [f"type(MPI_{it}) :: {it}(0:31)" for it in (*HANDLES, "status")]
            handles.append("procedure(MPI_User_function) :: compose")
            handles.append("procedure(MPI_Comm_errhandler_function) :: complain")
        else:
            handles = [f"integer :: {it}(0:31)" for it in HANDLES]
            handles += ["integer :: status(MPI_STATUS_SIZE, 0:31)", "external :: compose, complain"]
        branch = "if (me == {}) {{\n{}\n}}" if self.is_c else "if (me == {}) then\n{}\nend if"
        return (C_PROGRAM if self.is_c else FORTRAN_PROGRAM).format(
            binding=BINDINGS.get(self.language),
            length=LENGTH,
            handles="\n".join(handles),
            body="\n".join(branch.format(n, "\n".join(it)) for n, it in enumerate(self.lines)),
        )
