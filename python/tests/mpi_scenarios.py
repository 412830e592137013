"""Random uses of each MPI call, whose results the standard fixes.

The arrays `a` and `x` are sent, and `b` and `y` receive. `o`, `flag` and `wide` take other results.
"""

import math
import random

from mpi_programs import LENGTH, Argument, Item, Program, Ranges, Whole, Wide

A, B, X, Y = (~Item(name, LENGTH // 2) for name in "abxy")
OUT, FLAG, STATUS, REQUEST = (~Item(name) for name in ("o", "flag", "status", "Request"))
INT, IN_PLACE, NO_INFO = "MPI_INTEGER", "MPI_IN_PLACE", "MPI_INFO_NULL"


class Scenarios:
    """Adds calls on one communicator to a program. `members` are its ranks in the world."""

    def __init__(
        self, program: Program, draw: random.Random, members: list[int], depth: int = 0
    ) -> None:
        self.program, self.draw, self.members, self.depth = program, draw, members, depth
        self.comm: Argument = Item("Comm", depth) if depth else "MPI_COMM_WORLD"
        self.child = Item("Comm", depth + 1)
        self.size = len(members)
        self.ranks = range(self.size)

    def play(self, count: int | None = None) -> None:
        """Adds so many scenarios, or else each one, in a random order."""
        names = [it for it in dir(self) if it.startswith("try_")]
        names += [it for it in dir(self) if it.startswith("derive_") and self.depth < 2]
        for name in self.shuffled(names)[:count]:
            self.all("fill", self.draw.randrange(1000))
            getattr(self, name)()
            self.show()

    def one(self, rank: int, name: str, *arguments: Argument, until_flag: bool = False) -> None:
        self.program.call(self.members[rank], name, *arguments, until_flag=until_flag)

    def all(self, name: str, *arguments: Argument) -> None:
        for rank in self.ranks:
            self.one(rank, name, *arguments)

    def show(self, *ranks: int) -> None:
        for rank in ranks or self.ranks:
            self.one(rank, "show", len(self.program.lines[self.members[rank]]))

    def show_status(self, rank: int, index: int = 0) -> None:
        self.program.note_status(self.members[rank], index)
        self.show(rank)

    def finish(self, rank: int) -> None:
        if self.toss():
            self.one(rank, "MPI_Wait", REQUEST, STATUS)
        else:
            self.one(rank, "MPI_Test", REQUEST, FLAG, STATUS, until_flag=True)

    def toss(self) -> bool:
        return self.draw.random() < 0.5

    def shuffled(self, items):
        return self.draw.sample(items, len(items))

    def numbers(self, count: int, least: int = 0, most: int = 4) -> list[int]:
        return [self.draw.randint(least, most) for _ in range(count)]

    def places(self, count: int, step: int = 5) -> list[int]:
        return self.shuffled(range(0, count * step, step))

    def try_questions(self) -> None:
        self.all("MPI_Comm_rank", self.comm, OUT)
        self.all("MPI_Comm_size", self.comm, ~Item("o", 1))
        self.all("MPI_Query_thread", ~Item("o", 2))
        self.all("MPI_Get_version", ~Item("o", 3), ~Item("o", 4))
        self.all("MPI_Initialized", FLAG)
        self.all("MPI_Finalized", ~Item("flag", 1))
        self.all("MPI_Comm_set_errhandler", self.comm, "MPI_ERRORS_ARE_FATAL")

    def try_error_handlers(self) -> None:
        own, found = Item("Errhandler"), Item("Errhandler", 1)
        self.all("MPI_Comm_create_errhandler", "complain", ~own)
        self.all("MPI_Comm_set_errhandler", self.comm, own)
        self.all("MPI_Comm_dup", self.comm, ~self.child)
        self.all("MPI_Comm_set_errhandler", self.comm, "MPI_ERRORS_ARE_FATAL")
        for comm, expected in (self.child, own), (self.comm, "MPI_ERRORS_ARE_FATAL"):
            self.all("MPI_Comm_get_errhandler", comm, ~found)
            self.show_whether_same(found, expected)
            self.all("MPI_Errhandler_free", ~found)
        self.all("MPI_Errhandler_free", ~own)
        self.show_whether_same(own, "MPI_ERRHANDLER_NULL")
        self.all("MPI_Comm_free", ~self.child)

    def show_whether_same(self, first: Argument, second: Argument) -> None:
        test = f"{self.program.spell(first)} == {self.program.spell(second)}"
        for member in self.members:
            self.program.add(member, f"*flag = {test}", f"flag(0) = {test}")
        self.show()

    def try_sized_datatypes(self) -> None:
        for kind, sizes in ("INTEGER", [1, 2, 4, 8]), ("REAL", [4, 8]), ("COMPLEX", [8, 16]):
            size = self.draw.choice(sizes)
            self.all("MPI_Type_match_size", f"MPI_TYPECLASS_{kind}", size, ~Item("Datatype"))
            self.all("MPI_Type_size", Item("Datatype"), OUT)
            self.all("MPI_Allreduce", X, Y, 1, Item("Datatype"), "MPI_SUM", "MPI_COMM_SELF")
            self.show()

    def try_persistent_requests(self) -> None:
        peers, both = ["MPI_PROC_NULL", *self.ranks, "MPI_PROC_NULL"], (2, Whole("Request"))
        for rank in self.ranks:
            self.one(rank, "MPI_Recv_init", B, 7, INT, peers[rank], 3, self.comm, REQUEST)
            sent = A, 5, INT, peers[rank + 2], 3, self.comm
            self.one(rank, "MPI_Send_init", *sent, ~Item("Request", 1))
        for _ in range(3):
            self.all("fill", self.draw.randrange(1000))
            self.all("MPI_Waitany", *both, ~Item("o", 3), "MPI_STATUS_IGNORE")
            for rank in self.ranks:
                if self.toss():
                    self.one(rank, "MPI_Startall", *both)
                else:
                    self.one(rank, "MPI_Start", ~Item("Request", 1))
                    self.one(rank, "MPI_Start", REQUEST)
                self.finish(rank)
                self.show_status(rank)
            self.all("MPI_Waitall", *both, "MPI_STATUSES_IGNORE")
        for index in range(2):
            self.all("MPI_Request_free", ~Item("Request", index))
        self.show_whether_same(Item("Request"), "MPI_REQUEST_NULL")

    def try_ready_sends(self) -> None:
        for rank in self.ranks:
            for tag in range(3):
                source = (rank - 1) % self.size, tag, self.comm
                self.one(
                    rank, "MPI_Irecv", ~Item("b", 9 * tag), 9, INT, *source, ~Item("Request", tag)
                )
        self.all("MPI_Barrier", self.comm)
        for rank in self.ranks:
            to, request = (rank + 1) % self.size, ~Item("Request", 3)
            self.one(rank, "MPI_Rsend", A, 4, INT, to, 0, self.comm)
            self.one(rank, "MPI_Isend", A, 5, INT, to, 1, self.comm, request)
            self.one(rank, "MPI_Request_free", request)
            self.one(rank, "MPI_Irsend", A, 6, INT, to, 2, self.comm, request)
        self.all("MPI_Waitall", 4, Whole("Request"), "MPI_STATUSES_IGNORE")
        self.all("MPI_Barrier", self.comm)

    def try_dimensions(self) -> None:
        for _ in range(6):
            self.one(0, "fill", 0)
            nodes = math.prod(self.numbers(4, 1, 6))
            self.one(0, "MPI_Dims_create", nodes, self.draw.randint(1, 4), Whole("o"))
            self.show(0)

    def try_many_messages(self) -> None:
        routes = [
            (*self.numbers(2, 0, self.size - 1), self.draw.randrange(2))
            for _ in range(3 * self.size)
        ]
        for rank in self.ranks:
            own = [(True, it[0], it[2]) for it in routes if it[1] == rank]
            own = self.shuffled(own + [(False, *it[1:]) for it in routes if it[0] == rank])
            for n, (is_receive, peer, tag) in enumerate(own):
                rest = INT, peer, tag, self.comm, ~Item("Request", n)
                if is_receive:
                    self.one(rank, "MPI_Irecv", ~Item("b", 50 * n), 50, *rest)
                else:
                    self.one(rank, "MPI_Isend", ~Item("a", n), self.draw.randrange(50), *rest)
            requests = len(own), Whole("Request")
            if self.toss():
                self.one(rank, "MPI_Waitall", *requests, Whole("status"))
            else:
                self.one(rank, "MPI_Testall", *requests, FLAG, Whole("status"), until_flag=True)
            for n in (n for n, it in enumerate(own) if it[0]):
                self.show_status(rank, n)

    def try_wildcards(self) -> None:
        root, *others = self.shuffled(self.ranks)
        for rank in others:
            self.one(rank, "MPI_Send", A, self.draw.randrange(9), INT, root, 10 + rank, self.comm)
            wanted = ("MPI_ANY_SOURCE", 10 + rank) if self.toss() else (rank, "MPI_ANY_TAG")
            for is_blocking in self.shuffled([True, False])[: self.draw.randint(0, 2)]:
                if is_blocking:
                    self.one(root, "MPI_Probe", *wanted, self.comm, STATUS)
                else:
                    self.one(root, "MPI_Iprobe", *wanted, self.comm, FLAG, STATUS, until_flag=True)
                self.show_status(root)
            self.one(root, "MPI_Recv", B, 9, INT, *wanted, self.comm, STATUS)
            self.show_status(root)

    def try_answers_that_must_wait(self) -> None:
        if self.size == 1:
            return
        asker, peer = self.draw.sample(self.ranks, 2)
        some = 3, Whole("Request"), ~Item("o", 3), Whole("a"), Whole("status")
        for n in range(3):
            self.one(
                asker, "MPI_Irecv", ~Item("b", n), 1, INT, peer, n, self.comm, ~Item("Request", n)
            )
        for n in self.shuffled(range(3)):
            self.one(asker, "MPI_Test", ~Item("Request", n), FLAG, "MPI_STATUS_IGNORE")
            self.one(asker, "MPI_Send", A, 1, INT, peer, 0, self.comm)
            self.one(peer, "MPI_Recv", B, 1, INT, asker, 0, self.comm, "MPI_STATUS_IGNORE")
            self.one(peer, "MPI_Send", A, 1, INT, asker, n, self.comm)
            if n == 1:
                self.one(asker, "MPI_Waitsome", *some)
                # Open MPI's Fortran binding also writes beyond the indexes that it returns.
                self.program.add(self.members[asker], "o[4] = a[0]", "o(4) = a(0)")
            else:
                self.one(asker, "MPI_Waitany", 3, Whole("Request"), ~Item("o", 3), STATUS)
            self.show_status(asker)
        self.one(asker, "MPI_Waitsome", *some)
        self.one(asker, "MPI_Waitall", 3, Whole("Request"), "MPI_STATUSES_IGNORE")

    def try_a_chain(self) -> None:
        peers = ["MPI_PROC_NULL", *self.ranks, "MPI_PROC_NULL"]
        for rank in self.ranks:
            sent, received = (A, 5, INT, peers[rank + 2], 3), (B, 7, INT, peers[rank], 3)
            self.one(rank, "MPI_Sendrecv", *sent, *received, self.comm, STATUS)
            self.show_status(rank)

    def try_broadcasts(self) -> None:
        self.all("MPI_Ibcast", Y, 9, "MPI_REAL8", self.draw.choice(self.ranks), self.comm, REQUEST)
        self.all(
            "MPI_Bcast", B, self.draw.randrange(999), INT, self.draw.choice(self.ranks), self.comm
        )
        self.all("MPI_Barrier", self.comm)
        for rank in self.ranks:
            self.finish(rank)

    def try_gathers_and_scatters(self) -> None:
        for name in ("Gather", "Gatherv", "Scatter", "Scatterv", "Allgather", "Allgatherv"):
            root, is_in_place = self.draw.choice(self.ranks), self.toss()
            is_varied, has_root = name.endswith("v"), not name.startswith("All")
            counts = self.numbers(self.size) if is_varied else self.numbers(1) * self.size
            parts = (counts, self.places(self.size), INT) if is_varied else (counts[0], INT)
            for rank in self.ranks:
                stays = is_in_place and (rank == root or not has_root)
                if name.startswith("Scatter"):
                    buffers = A, *parts, IN_PLACE if stays else B, counts[rank], INT
                else:
                    buffers = IN_PLACE if stays else A, counts[rank], INT, B, *parts
                self.one(rank, f"MPI_{name}", *buffers, *[root] * has_root, self.comm)
            self.show()

    def try_all_to_all(self) -> None:
        self.all(
            "MPI_Alltoall", IN_PLACE if self.toss() else A, 4, INT, B, 2, "MPI_2INTEGER", self.comm
        )
        for name, step, kind in ("v", 5, INT), ("w", 20, [INT] * self.size):
            self.show()
            counts = [self.numbers(self.size) for _ in self.ranks]
            for rank in self.ranks:
                sent = A, counts[rank], self.places(self.size, step), kind
                received = B, [it[rank] for it in counts], self.places(self.size, step), kind
                self.one(rank, f"MPI_Alltoall{name}", *sent, *received, self.comm)

    def try_reductions(self) -> None:
        cases = [
            (A, B, "MAX MIN SUM PROD BAND BOR BXOR", "INTEGER INT UNSIGNED INTEGER8"),
            (A, B, "LAND LOR LXOR MAX MIN", "INT LONG SHORT UNSIGNED_CHAR"),
            (A, B, "MAXLOC MINLOC", "2INTEGER 2INT"),
            (X, Y, "MAXLOC MINLOC", "2DOUBLE_PRECISION DOUBLE_INT"),
            (X, Y, "MAX MIN SUM PROD", "DOUBLE_PRECISION REAL8 DOUBLE"),
            (X, Y, "SUM PROD", "DOUBLE_COMPLEX"),
        ]
        self.all("MPI_Op_create", "compose", False, ~Item("Op"))
        for name in ("Allreduce", "Iallreduce", "Reduce", "Scan"):
            self.reduce(name, A, B, Item("Op"), "MPI_2INTEGER")
            for sent, received, *choices in self.draw.sample(cases, 2 if self.depth else 6):
                op, kind = (f"MPI_{self.draw.choice(it.split())}" for it in choices)
                self.reduce(name, sent, received, op, kind)
        self.all("MPI_Op_free", ~Item("Op"))

    def reduce(self, name: str, sent: Item, received: Item, op: Argument, kind: str) -> None:
        root, is_in_place, count = (
            self.draw.choice(self.ranks),
            self.toss(),
            self.draw.randint(1, 40),
        )
        last = {"Reduce": (root, self.comm), "Iallreduce": (self.comm, REQUEST)}
        self.all("fill", self.draw.randrange(1000))
        for rank in self.ranks:
            own = IN_PLACE if is_in_place and (name != "Reduce" or rank == root) else sent
            self.one(
                rank, f"MPI_{name}", own, received, count, kind, op, *last.get(name, [self.comm])
            )
            if name == "Iallreduce":
                self.finish(rank)
        self.show()

    def subarray(self) -> tuple[Argument, ...]:
        lengths, starts = self.numbers(3, 1, 2), self.numbers(3, 0, 1)
        sizes = [sum(it) for it in zip(lengths, starts, self.numbers(3, 0, 1), strict=True)]
        return 3, sizes, lengths, starts, "MPI_ORDER_C" if self.toss() else "MPI_ORDER_FORTRAN"

    def constructors(self, old: Argument, room: int) -> list[tuple[Argument, ...]]:
        """Ways to derive a datatype from one that spans at most `room` bytes."""
        lengths, sign = self.numbers(3, 1, 2), self.draw.choice([-1, 1])
        offsets = [Wide(it) for it in self.places(3, 2 * room)]
        return [
            ("MPI_Type_contiguous", self.draw.randint(1, 3), old),
            ("MPI_Type_vector", 3, lengths[0], 3 * sign, old),
            ("MPI_Type_create_hvector", 2, lengths[0], Wide(2 * room * sign), old),
            ("MPI_Type_indexed", 3, [*lengths[:2], 0], self.places(3, 2), old),
            ("MPI_Type_create_indexed_block", 3, lengths[0], self.places(3, 2), old),
            ("MPI_Type_create_struct", 3, lengths, offsets, [old, "MPI_CHARACTER", "MPI_REAL8"]),
            ("MPI_Type_create_subarray", *self.subarray(), INT),
            ("MPI_Type_create_resized", old, Wide(8 * sign), Wide(room)),
        ]

    def try_datatypes(self) -> None:
        inner, outer = Item("Datatype", 0), Item("Datatype", 1)
        for constructor in self.constructors(inner, 256):
            rank = self.draw.choice(self.ranks)
            self.one(rank, *self.draw.choice(self.constructors(INT, 8)), ~inner)
            self.one(rank, *constructor, ~outer)
            self.one(rank, "MPI_Type_free", ~inner)
            self.one(rank, "MPI_Type_commit", ~outer)
            self.one(rank, "MPI_Type_size", outer, ~Item("o", 3))
            self.one(rank, "MPI_Type_get_extent", outer, ~Item("wide"), ~Item("wide", 1))
            for received in (~Item("b"), 4000, "MPI_BYTE"), (B, 3, outer):
                self.one(
                    rank,
                    "MPI_Sendrecv",
                    A,
                    2,
                    outer,
                    0,
                    0,
                    *received,
                    0,
                    0,
                    "MPI_COMM_SELF",
                    STATUS,
                )
                self.show_status(rank)
            self.one(rank, "MPI_Type_free", ~outer)

    def try_absolute_addresses(self) -> None:
        kind = Item("Datatype")
        self.all("MPI_Get_address", B, ~Item("wide"))
        self.all("MPI_Type_create_struct", 1, [5], Whole("wide"), [INT], ~kind)
        self.all("MPI_Type_commit", ~kind)
        self.all("fill", 1)
        self.all("MPI_Bcast", "MPI_BOTTOM", 1, kind, 0, self.comm)

    def try_a_file(self) -> None:
        if self.depth:
            # Open MPI 4.1.4 sometimes aborts or hangs in opening a file on a derived communicator.
            return
        file, kind, name = Item("File"), Item("Datatype"), b"out.f%d" % self.draw.getrandbits(40)
        width, origin = self.draw.randint(1, 4), Wide(self.draw.randrange(0, 20, 4))
        for call, data, mode in ("write", A, "CREATE + MPI_MODE_RDWR"), ("read", B, "RDONLY"):
            for rank, start in enumerate(self.places(self.size, width)):
                shape = [width * self.size, 2], [width, 2], [start, 0], "MPI_ORDER_FORTRAN"
                self.one(rank, "MPI_Type_create_subarray", 2, *shape, INT, ~kind)
            self.all("MPI_Type_commit", ~kind)
            self.all("MPI_File_open", self.comm, name, f"MPI_MODE_{mode}", NO_INFO, ~file)
            self.all("MPI_File_set_view", file, origin, INT, kind, b"native", NO_INFO)
            first = self.draw.randint(1, 4 * width - 1)
            for count in first, 4 * width - first:
                self.all(f"MPI_File_{call}_all", file, data, count, INT, "MPI_STATUS_IGNORE")
            self.all("MPI_File_close", ~file)

    def use_child(self, ranks: list[int]) -> None:
        if ranks:
            members = [self.members[it] for it in ranks]
            child = Scenarios(self.program, self.draw, members, self.depth + 1)
            child.try_questions()
            child.show()
            child.play(1)
            child.all("MPI_Comm_free", ~self.child)

    def derive_by_splitting(self) -> None:
        colors, keys = self.numbers(self.size, 0, 2), self.numbers(self.size, -1, 1)
        for rank in self.ranks:
            color = colors[rank] or "MPI_UNDEFINED"
            self.one(rank, "MPI_Comm_split", self.comm, color, keys[rank], ~self.child)
        ordered = sorted(self.ranks, key=keys.__getitem__)
        for color in 1, 2:
            self.use_child([it for it in ordered if colors[it] == color])
        self.all("MPI_Comm_dup", self.comm, ~self.child)
        self.use_child([*self.ranks])

    def derive_from_groups(self) -> None:
        whole, part, rest = (Item("Group", it) for it in range(3))
        for is_among_members in False, True:
            ranks = self.draw.sample(self.ranks, self.draw.randint(1, self.size))
            self.all("MPI_Comm_group", self.comm, ~whole)
            self.all("MPI_Group_incl", whole, len(ranks), ranks, ~part)
            self.all("MPI_Group_excl", whole, len(ranks) - 1, ranks[1:], ~rest)
            self.all("MPI_Group_translate_ranks", whole, self.size, [*self.ranks], rest, Whole("o"))
            self.all("MPI_Group_rank", part, ~Item("o", 14))
            self.all("MPI_Group_size", rest, ~Item("o", 15))
            self.show()
            if is_among_members:
                for rank in ranks:
                    self.one(rank, "MPI_Comm_create_group", self.comm, part, 7, ~self.child)
            else:
                self.all("MPI_Comm_create", self.comm, part, ~self.child)
            for group in whole, part, rest:
                self.all("MPI_Group_free", ~group)
            self.use_child(ranks)

    def derive_from_ranges(self) -> None:
        whole, part = Item("Group"), Item("Group", 1)
        last, stride = self.size - 1, self.draw.randint(1, 3)
        ranges = [(last, 0, -2)] + [(self.size % 2, last, 2 * stride)] * (self.size > 1)
        self.all("MPI_Comm_group", self.comm, ~whole)
        self.all("MPI_Group_range_incl", whole, len(ranges), Ranges(ranges), ~part)
        self.all("MPI_Comm_create", self.comm, part, ~self.child)
        self.use_child(
            [it for a, b, by in ranges for it in range(a, b + (1 if by > 0 else -1), by)]
        )

    def derive_a_grid(self) -> None:
        rows = self.draw.randint(1, min(3, self.size))
        shape = [rows, self.size // rows]
        # Versions of the standard differ on the order if one rank is both neighbours on an axis.
        periods = [it > 2 and self.toss() for it in shape]
        self.all("MPI_Cart_create", self.comm, 2, shape, periods, False, ~self.child)
        ranks = [*range(math.prod(shape))]
        for rank in ranks:
            self.one(rank, "MPI_Cart_get", self.child, 2, Whole("b"), Whole("flag"), Whole("o"))
            self.show(rank)
            self.one(rank, "MPI_Cart_coords", self.child, self.draw.choice(ranks), 2, Whole("o"))
            place = [self.draw.randrange(-n * it, n) for n, it in zip(shape, periods, strict=True)]
            self.one(rank, "MPI_Cart_rank", self.child, place, ~Item("o", 2))
            step = self.draw.randrange(2), self.draw.randint(-2, 2)
            self.one(rank, "MPI_Cart_shift", self.child, *step, ~Item("o", 3), ~Item("o", 4))
            sent, received = ((it, [3] * 4, self.places(4), INT) for it in (A, B))
            self.one(rank, "MPI_Neighbor_alltoallv", *sent, *received, self.child)
            self.show(rank)
        self.use_child(ranks)

    def derive_a_graph(self) -> None:
        edges = [
            (a, b, self.draw.randint(1, 4)) for a in self.ranks for b in self.ranks if self.toss()
        ]
        for rank in self.ranks:
            peers, buffers = [], []
            for side, data in (1, B), (0, A):
                own = self.shuffled([it for it in edges if it[side] == rank])
                peers += [len(own), [it[1 - side] for it in own], "MPI_UNWEIGHTED"]
                buffers[:0] = [data, [it[2] for it in own], self.places(len(own)), INT]
            self.one(
                rank,
                "MPI_Dist_graph_create_adjacent",
                self.comm,
                *peers,
                NO_INFO,
                False,
                ~self.child,
            )
            self.one(rank, "MPI_Ineighbor_alltoallv", *buffers, self.child, REQUEST)
            self.finish(rank)
        self.use_child([*self.ranks])


def generate(language: str, ranks: int, seed: int) -> str:
    """The source of a program that plays every scenario."""
    program = Program(language, ranks)
    Scenarios(program, random.Random(seed), [*range(ranks)]).play()
    return program.source()
