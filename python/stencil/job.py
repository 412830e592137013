"""A job, as its driver sees it."""

from __future__ import annotations

import builtins
import itertools
import os
import sys
import traceback
from collections.abc import Callable, Iterable, Iterator, Mapping, Sequence
from contextlib import ExitStack, suppress
from functools import partial
from typing import Any, Literal, TypeAlias, overload

import numpy as np
from numpy.typing import ArrayLike, DTypeLike

from stencil import _native
from stencil._capture import log_records
from stencil._driver import halting, lost_records, naming, notebook, queueing, unfinished, venue
from stencil._driver.core import JobCore
from stencil._io.axes import Axes
from stencil._io.cf import Time
from stencil._io.description import Options
from stencil._io.tiling import FOLD_SLACK, ONE_GRID, Tiling
from stencil._io.twins import Twins
from stencil._io.variables import Levels
from stencil._lints import stalls, syntax
from stencil._mesh.connectivity import Connectivity, On
from stencil._shipping import files
from stencil._shipping.trail import Trail
from stencil.control import Branch, Loop
from stencil.errors import BadInput, Error
from stencil.fields import LocalField, TiledField, swap
from stencil.launches import Argument, Kernel, Launcher, padded, write
from stencil.meshes import Mesh
from stencil.output import Dropped, Output, take_inheritance
from stencil.regridding import Points, Regridder
from stencil.state import State, resumable_steps
from stencil.topologies import Edges, Graph, Grid, Subset
from stencil.values import Bins, Value, Variable, Vector

Reduce: TypeAlias = Literal["sum", "min", "max"]


class Job(JobCore):
    """One run of a model. Use it in a `with` block, whose end waits for it and finishes it.

    It runs where `stencil run` or `stencil submit` says. Under plain `python` it runs on the
    cluster in `STENCIL_CLUSTER`, or else on one that it starts on this machine. An exception in
    the block fails the job, and Ctrl-C cancels it; either keeps its last checkpoint. Without a
    `with` block, it ends with the script.

    If the driver dies, run the same script again under the same name. It is given the answers that
    it had before until it has caught up, so it must not depend on the time or on unseeded chance.
    It need not repeat the steps of a loop whose state it declares; see `steps`.

    Args:
        name: What the cluster calls it. `--name` outranks this.
        cluster: The folder of the cluster to run on.
        reference: Run in one process with no scheduler, which defines the right answer.
        workers: How many workers to wait for; by default all that no other job wants.
        spares: How many more to hold idle, to replace lost ones.
        priority: A job of higher priority starts first, and does not shrink for a lower one.
        iterations: How many iterations to expect, for `stencil status`.
        checkpoint_every: Seconds between checkpoints; by default chosen from their measured cost.
        work_lost_max: The most seconds of work that a failure may undo, whatever that costs.
            By default Stencil aims for a minute, as far as that takes about 3% of the job's time.
        driver_grace: If this script is gone for so many seconds, the job saves a checkpoint and
            releases its workers until the script is run again under its name; 60 by default.
        balance: Whether partitions may move to even out measured load.
        placement: "compact" gives each worker a connected region. "scattered" gives each a sample
            of every region, which suits loads that move, on a fast network. "auto" chooses from the
            round trip and the size of the halos, and the balancer may overrule it.
    """

    def __init__(
        self,
        name: str | None = None,
        *,
        cluster: str | os.PathLike[str] | None = None,
        reference: bool = False,
        workers: int | None = None,
        spares: int = 0,
        priority: int = 0,
        iterations: int | None = None,
        checkpoint_every: float | None = None,
        work_lost_max: float | None = None,
        driver_grace: float | None = None,
        balance: bool = True,
        placement: Literal["auto", "compact", "scattered"] = "auto",
    ) -> None:
        if placement not in ("auto", "compact", "scattered"):
            raise BadInput(f'`placement` is "auto", "compact" or "scattered", not {placement!r}')
        if min(work_lost_max or 0, checkpoint_every or 0, driver_grace or 0) < 0:
            raise BadInput(
                "`work_lost_max`, `checkpoint_every` and `driver_grace` cannot be negative"
            )
        if not isinstance(priority, int | np.integer) or abs(priority) >= 2**31:
            raise BadInput(f"`priority` is a whole number of at most nine digits, not {priority!r}")
        for earlier in unfinished.jobs():
            if earlier._is_held:
                earlier.finish()
        self._is_held = False
        """Whether it stays open until the script ends, since no disk would take what it fetched."""
        named = naming.name_job(name, reference)
        self.name = named.name
        """What the cluster calls it."""
        self._takes_idle_workers = workers is None
        self._log_records = log_records.receiver()
        files.review_programs()
        with files.unobserved():
            self._cluster = venue.cluster(cluster, reference)
        self._cluster_folder = cluster and os.path.abspath(cluster)
        self._recorder = venue.recorder(self) if venue.recorder else None
        self._trail: Trail | None = None
        if self._recorder:
            self._native = self._recorder.native
        elif self._cluster is None:
            self._native = _native.Job.reference(self.name)
        else:
            seconds = checkpoint_every, work_lost_max, driver_grace
            spec = named, (workers, spares, priority), iterations, seconds, (balance, placement)
            opener = partial(self._cluster.open, *spec)
            if folder := cluster or os.environ.get("STENCIL_CLUSTER"):
                self._trail = Trail(folder, self.name)
            files.lift_fence(self.name)
            self._native = self._trail.open(self._cluster, opener) if self._trail else opener(False)
            naming.note_opened(named, self._native)
            if unfinished.jobs() and folder:
                check = queueing.deadlock_check(folder, self.name, (workers or 1) + spares)
                self._native.check_while_waiting(check)
        self._launcher = self._recorder.launcher if self._recorder else Launcher(self._native)
        self._outputs, self._grids, self._fields, self._uploads = [], [], {}, {}
        self._heirs = [Dropped(self)] if self._native.exported_place() else []
        self._subsets: dict[frozenset[int], Subset] = {}
        self._twins: dict[tuple[int, ...], Twins] = {}
        self._loop_copies: builtins.list[Any] = []
        self._is_open, self._process = True, os.getpid()
        self._state, self._follower = "running", notebook.follower(self)
        unfinished.add(self)
        stalls.begin_job()
        syntax.remember_sources()
        try:
            self._native.discard_snapshots()
            if self._trail:
                self._trail.note_opened(self._native)
            files.follow(self._native, self.name, self._trail.folder if self._trail else None)
        except BaseException as error:
            self._leave(error)
            raise

    def __enter__(self) -> Job:
        unfinished.restore_exit()
        return self

    def __exit__(self, kind: object, error: BaseException | None, frames: object) -> None:
        if self._process != os.getpid():
            return
        if isinstance(error, unfinished.UnknownExit):
            self._end_by_exit_code()
        elif error is None or (isinstance(error, SystemExit) and not error.code):
            self.finish()
        else:
            files.explain(error)
            self._leave(error)

    def _facts(self) -> dict[str, object]:
        facts = {"name": self.name, "state": self._state, "iterations": self.committed}
        return facts | {"partitions": len(self.partitions), "fields": [*self._fields]}

    def _repr_html_(self) -> str:
        done, expected, _ = self._native.progress()
        bar = f'<progress value="{done}" max="{expected}"></progress> {done:,} of {expected or 0:,}'
        return super()._repr_html_() + (bar if expected and done <= expected else "")

    def grid(
        self,
        shape: Sequence[int],
        tiles: Sequence[int] | Literal["auto"],
        *,
        halo: int = 1,
        periodic: bool | Sequence[bool] = False,
        fold: Literal["F", "T"] | None = None,
        corners: bool = False,
        star: bool = False,
        mask: ArrayLike | None = None,
        ghosts: bool = False,
        dims: Sequence[str] | None = None,
        coords: Mapping[str, ArrayLike] | None = None,
        cost: ArrayLike | None = None,
    ) -> Grid:
        """Declares a grid of `shape` cells, split as evenly as can be into `tiles` on each axis.

        Args:
            tiles: `"auto"` lets Stencil choose, for the job's cores and network, once the job has
                its workers. It promises that kernels work on any rectangle: each cell follows from
                its global index and the cells within `halo` of it, as they were before the launch,
                and sums are given term by term. Kernels that are seen to break this fail the job.
            halo: How many cells deep a tile sees into its neighbours. A field may see less far.
            periodic: Whether the axes wrap around: all of them, or each.
            fold: Joins the last row to itself, as on a tripolar grid, whose `periodic` is
                `(False, True)`. `"F"` folds along that row's far side, as MOM, POP and NEMO's ORCA1
                do. `"T"` folds through its middle, as ORCA2 and ORCA025 do.
            corners: Whether diagonal tiles count as neighbours for messages and for halos of whole
                arrays. The halos of the grid's own fields have their corners in any case.
            star: Promises that kernels never read a halo's corners, as with a five-point stencil.
                Corners are then not exchanged, and hold NaN, or all ones in integers.
            mask: True for sea, by cell or by tile. No kernel runs on a tile with no sea. All land
                reads as zero through `halo`, and is left out of reductions, fetches and output.
            ghosts: Whether its fields have ghost cells, unless they say otherwise. With a mask,
                this also keeps the tiles that hold land near the coast.
            dims: The names of the axes, by which fields order theirs, and by which xarray objects
                and files are matched to the grid. By default they are the first such array's.
            coords: The coordinates along some of them, by name, with the same default.
            cost: The expected work, by cell or by tile, in any unit. It guides the first placement.
        """
        is_auto = isinstance(tiles, str) and tiles == "auto"
        if np.ndim(shape) != 1 or (np.ndim(tiles) != 1 and not is_auto):
            raise BadInput(
                "`shape` and `tiles` take a number for each axis, as in tiles=(4, 4); "
                'or let Stencil choose with tiles="auto"'
            )
        if np.ndim(halo) != 0:
            raise BadInput(f"`halo` is one depth for all of a grid's axes; {ONE_GRID}")
        cells = tuple(map(int, shape))
        if is_auto:
            tiling = Tiling.auto(self._native, cells, halo, mask)
        else:
            tiling = Tiling(cells, tuple(map(int, tiles)))
        if fold not in (None, "F", "T"):
            raise BadInput(
                f'`fold` is "F" or "T", for the kind of point at its poles, not {fold!r}'
            )
        thickness = halo + (FOLD_SLACK if fold else 0)
        tiling = tiling.for_fold(thickness) if fold else tiling
        if self._recorder:
            tiling = self._recorder.on_grid(tiling, thickness, mask is not None)
        twins = self._twins.setdefault(tiling.shape, Twins())
        axes = twins.undeclared(len(tiling.shape))
        if dims or coords:
            axes = Axes.declared(tiling.shape, dims or tuple(coords or ()), coords or {})
        grid = Grid(self, tiling, halo, periodic, fold, corners, star, mask, ghosts, axes, cost)
        twins.add(axes, is_declared=bool(dims or coords))
        self._label_fields()
        return grid

    def mesh(
        self,
        cells: ArrayLike,
        parts: int | ArrayLike | Literal["auto"] = "auto",
        *,
        halo: int = 1,
        start_index: int | None = None,
        fill_value: int | None = None,
        edges: ArrayLike | None = None,
        dims: Mapping[On, str] | None = None,
        coords: Mapping[On, Mapping[str, ArrayLike]] | None = None,
        cost: ArrayLike | None = None,
        name: str = "mesh",
    ) -> Mesh:
        """Declares an unstructured mesh of polygons, which METIS splits into `parts`.

        Args:
            cells: A row for each face, with its nodes in order around it. Shorter rows are padded
                with masked items, NaN, a fill value, numbers below `start_index`, or repeats.
            parts: How many there are, or the part of each face. `"auto"` chooses a count from the
                mesh's size alone, so that it is the same on every cluster.
            halo: How many rings of faces a part sees around its own, with their nodes and edges.
            start_index: The number of the first node; by default that attribute of `cells`, or 0.
            fill_value: A number that is padding, besides the `_FillValue` of `cells`.
            edges: The two nodes of each edge, if you have numbers for them. Otherwise they are
                numbered in order of their lower node, and then of their higher one.
            dims: Names for its axes `node`, `face` and `edge`, as in `{"faces": "nCells"}`.
            coords: Their coordinates, as in `{"nodes": {"lon": lon, "lat": lat}}`.
            cost: The expected work of each face, in any unit. Parts get equal shares of it.
            name: What output and exports call it. Each of a job's meshes needs its own.
        """
        dims, coords = dims or {}, coords or {}
        if not all(isinstance(it, Mapping) for it in (dims, coords, *dict(coords).values())):
            raise BadInput(
                'a mesh\'s `dims` and `coords` go by location, as in dims={"nodes": "nod2"} and '
                'coords={"nodes": {"lon": lon}}'
            )
        nodes = next(map(np.size, coords.get("nodes", {}).values()), None)
        connectivity = Connectivity(cells, edges, start_index, fill_value, nodes)
        return Mesh(self, name, connectivity, parts, halo, dims, coords, cost)

    def regridder(
        self,
        source: Points,
        target: Points,
        *,
        weights: str | os.PathLike[str],
        land: float | None = None,
        fill: float | None = np.nan,
        align: bool = True,
    ) -> Regridder:
        """Declares a map from one grid or mesh to another. Call it with a field of each.

        Args:
            source: A grid, a mesh, or a field, which stands for the points at which it lies.
            target: The same.
            weights: A file of ESMF or SCRIP weights. Only the driver reads it.
            land: What the source's land counts as. By default, weights that read land are refused.
            fill: What cells with no weight get. With None they keep their values.
            align: Whether grids are matched to the file by their coordinates, or else by position.
        """
        return Regridder(self, (source, target), venue.resolve(weights), fill, land, align)

    def graph(
        self,
        partitions: int | Iterable[int] = (),
        edges: Edges = (),
        *,
        cost: Mapping[int, float] | Iterable[float] | None = None,
    ) -> Graph:
        """Declares a directed graph on some partitions, or on so many, adding those that are new.

        Along the edge `(source, reader)`, `reader` sees the halos and messages of `source`.
        `cost` is the expected work of each partition, by id or in the order of `partitions`, in
        any unit. It guides the first placement.
        """
        ids = [*(partitions if isinstance(partitions, Iterable) else range(partitions))]
        if cost is not None and not isinstance(cost, Mapping):
            if len(costs := [*cost]) != len(ids):
                raise BadInput(f"`cost` has {len(costs)} items, for {len(ids)} partitions")
            cost = dict(zip(ids, costs, strict=True))
        hints = [(partition, float(it)) for partition, it in (cost or {}).items()]
        if absent := {partition for partition, _ in hints} - {*ids, *self.partitions}:
            raise BadInput(f"`cost` names partition {min(absent)}, which is not in the job")
        graph = Graph(self, ids, edges)
        if cost is not None:
            self._native.hint_costs(hints)
        return graph

    def edit(self, *, remove: Iterable[int] = (), add: Iterable[int] = ()) -> None:
        """Drops partitions with their data, and adds empty ones, such as flooded tiles."""
        self._edit([], [*remove], [*add], [])

    def subset(self, partitions: Iterable[int]) -> Subset:
        """Declares some partitions to launch `over`, unless the same ones have been.

        The job keeps each for good, so thousands of different ones slow it down.
        """
        members = frozenset(partitions)
        if members not in self._subsets:
            self._subsets[members] = Subset(self, members)
        return self._subsets[members]

    def array(
        self,
        name: str,
        shape: int | Sequence[int],
        dtype: DTypeLike = np.float64,
        *,
        scratch: bool = False,
    ) -> LocalField:
        """Declares an array of one shape in each partition, zero at first.

        See `Grid.field` for `scratch`.
        """
        return LocalField(
            self, name, dtype, tuple(shape) if isinstance(shape, Iterable) else (shape,), scratch
        )

    def list(
        self, name: str, dtype: DTypeLike = np.float64, *, scratch: bool = False
    ) -> LocalField:
        """Declares a list of any length in each partition, empty at first."""
        return LocalField(self, name, dtype, None, scratch)

    @overload
    def launch(self, kernel: Kernel, *arguments: Argument, over: Subset | None = None) -> None: ...
    @overload
    def launch(
        self, kernel: Kernel, *arguments: Argument, reduce: Reduce, over: Subset | None = None
    ) -> Value: ...
    @overload
    def launch(
        self, kernel: Kernel, *arguments: Argument, reduce: Bins, over: Subset | None = None
    ) -> Vector: ...
    @overload
    def launch(
        self,
        kernel: Kernel,
        *arguments: Argument,
        reduce: tuple[Reduce | Bins, ...],
        over: Subset | None = None,
    ) -> tuple[Any, ...]: ...
    def launch(
        self, kernel: Kernel, *arguments: Argument, reduce: Any = None, over: Subset | None = None
    ) -> Any:
        """Calls `kernel(*arguments)` in every partition, or in those of `over`, and does not wait.

        A field arrives as a read-only NumPy view; see `write`, `out` and `halo` for more. Numbers
        and values arrive as numbers. A NumPy array of up to 10,000 items arrives whole and
        read-only, and so does a `Vector`. The views are valid until the kernel returns.

        With `reduce`, the kernel returns a number or an array of terms, and the launch returns
        their exact sum, minimum or maximum as a `Value`. With a tuple, both return tuples. If all
        terms are integers, so is the result. Masked items are left out, and so is land if the
        array has the tile's shape. A NaN fails the job. `Bins` reduces to a `Vector`.
        """
        is_one = isinstance(reduce, str | Bins)
        reductions = (reduce,) if is_one else tuple(reduce or ())
        handles = self._launcher.launch(kernel, arguments, reductions, over)
        self._launch_count += 1
        if self._heirs:
            take_inheritance(self)
        if reduce is None:
            return None
        values = (Value(self._native, handle) for handle in handles)
        results = tuple(
            Vector(itertools.islice(values, each.count)) if isinstance(each, Bins) else next(values)
            for each in reductions
        )
        return results[0] if is_one else results

    def setup(self, function: Callable[[], object]) -> None:
        """Calls `function` now, and in every process before it runs a Python kernel launched later.

        Use it for state that does not travel with a kernel: that in compiled code, or in a
        library's registry. A process may call it more than once, so it must not count its calls.
        It cannot be undone, so call this before any launch that its effects could matter to.
        """
        self._native.wait()
        self._launcher.add_setup(function)

    def repeat(self, max_rounds: int = 10_000) -> Loop:
        """A loop that the workers run by themselves, with no word from the driver::

            with job.repeat(500) as loop:
                change = job.launch(relax, write(halo(u)), reduce="max")
                loop.until(change < 1e-9)

        The block runs once here, to record it, so it cannot wait for a value. Use a `variable` to
        carry one from round to round, and `swap` to exchange fields. `break` is refused: write
        `loop.break_if(condition)`. Loops and branches nest. The job fails if `max_rounds` are not
        enough. If the block raises, what it launched before that runs once.

        In Python, the block may change only names that it assigns before it reads them. To change
        anything else, write `for loop in job.repeat(500):`. That runs the body twice, and the
        second run must issue the same launches and leave the same state as the first.
        """
        return Loop(self._launcher, max_rounds, self._loop_copies)

    def when(self, condition: Value | bool) -> Branch:
        """An `if` that the workers decide by themselves::

            with job.when(speed > limit) as too_fast:
                dt /= 2
            with too_fast.otherwise():
                job.launch(advance, write(u), dt)

        As with `repeat`, the block runs once here whatever the condition is, and cannot wait. Only
        fields and variables can carry its results out of it. Other values that it makes cannot be
        used afterwards, and it may not change Python variables or objects that are.
        """
        return Branch(self._launcher, condition, self._loop_copies)

    def variable(self, initial: Value | float) -> Variable:
        """A value that a loop can carry from one round to the next, and that a branch can set."""
        return Variable(self._native, initial)

    def swap(self, first: TiledField | LocalField, second: TiledField | LocalField) -> None:
        """Exchanges the contents of two like fields, as `a, b = b, a` cannot inside `repeat`."""
        if (type(first), first.shape, first.dtype) != (type(second), second.shape, second.dtype):
            raise BadInput(f"`{first.name}` and `{second.name}` differ in shape or dtype")
        layouts = [it._layout for it in (first, second) if isinstance(it, TiledField)]
        has_ghosts = any(layout.has_ghosts for layout in layouts)
        if has_ghosts and layouts[0] != layouts[1]:
            raise BadInput(f"`{first.name}` and `{second.name}` differ in their ghost cells")
        self.launch(swap, *(write(padded(it) if has_ghosts else it) for it in (first, second)))

    def steps(self, count: int | None = None, state: State | None = None) -> Iterator[int]:
        """Counts from 0, up to `count` if given, and ends an iteration after each step.

        With a `State`, this is the job's resumable loop, of which there can be one. A driver that
        is run again, or resumed from an export, then skips the steps that are done. It does not
        repeat what those printed or wrote. If the loop changes a variable that is not in the
        state, Stencil warns, and skips no step after the change.
        """
        if state is None:
            return self._steps(count)
        return resumable_steps(self, count, state, sys._getframe(1))

    def _steps(self, count: int | None) -> Iterator[int]:
        if count is not None:
            self._native.expect(self.iteration + count)
        for step in itertools.count() if count is None else range(count):
            if step and halting.is_asked(self._native):
                halting.halt(self._native)
            yield step
            self.end_iteration()

    def output(
        self,
        path: str | os.PathLike[str],
        *fields: TiledField,
        dims: Sequence[str] | None = None,
        coords: Mapping[str, ArrayLike] | None = None,
        attrs: Mapping[str, Mapping[str, Any]] | None = None,
        dtype: DTypeLike | None = None,
        levels: Levels | Mapping[str, Levels] | None = None,
        mean: bool = False,
        start: Time | None = None,
        overwrite: bool = False,
    ) -> Output:
        """Starts a Zarr v3 store for `fields` of one grid, in a folder that every machine sees.

        A path that ends in `.nc` gives a NetCDF file instead. With `{year}` in its name, and
        perhaps `{month}`, `{day}` and `{hour}`, it gives a file for each such period.

        Args:
            dims: The names of the grid's axes; by default its own.
            coords: The coordinates along some of the fields' axes, by name, in place of the grid's.
                One with an item for each cell or face, such as a tripolar grid's latitude, needs a
                name that no axis has.
            attrs: More attributes, for fields, coordinates and `time` by name, or under `/`.
            dtype: "float32" writes floats in single precision.
            levels: The indices to keep, as a list or a slice, of each field's first axis that is
                not split. A dict chooses axes by name.
            mean: Whether each record is the mean of the calls of `sample` since the one before.
            start: The time at which the first mean begins; by default 0, unless that is a date
                over a year earlier. If a resumed job begins a new store,
                give the export's time, or else the first lower bound may be unknown.
            overwrite: Whether to replace another job's output, or in a resume the later records
                of a run that has finished. Other files are never replaced.
        """
        options = Options(dims, coords or {}, attrs or {}, dtype, levels, mean, start)
        with ExitStack() as learning:
            for axes in {it.grid._axes for it in fields if isinstance(it, TiledField)}:
                learning.enter_context(axes.undone_on_error())
                if not (axes.dims or dims) and axes.twins():
                    print(
                        f"{path} does not get the axes of another grid of its shape; declare its "
                        "own grid with dims and coords",
                        file=sys.stderr,
                    )
            output = Output(self, venue.resolve_output(path), fields, options, overwrite)
        self._outputs.append(output)
        self._label_fields()
        return output

    def finish(self) -> None:
        """Waits for everything, output included, and ends the job. Fetch its fields first."""
        if not self._is_open:
            return
        try:
            self._flush_outputs()
            for output in self._outputs:
                output._finish()
            if not (self._is_held or self._native.store_answers()):
                self._is_held = True
                return self._native.wait()
            self._native.finish()
        except BaseException as error:
            self._leave(error)
            raise
        naming.note_finished(self.name)
        self._leave(None)

    def _flush_outputs(self) -> None:
        """A job that fails here has dropped nothing from any of them."""
        for output in self._outputs:
            output.flush()
        if self._heirs:
            take_inheritance(self)

    def _end_by_exit_code(self) -> None:
        """Does all that finishing does but the last step, which the exit code must decide."""
        if self._cluster is None or not self._is_open:
            return self.finish()
        try:
            self._flush_outputs()
            self._native.wait()
            endings = [it for output in self._outputs for it in output._draft_finish()]
        except BaseException as error:
            self._leave(error)
            raise
        self._is_open = False
        unfinished.discard(self)
        self._launcher.close()
        naming.note_finished(self.name)
        if self._trail:
            self._trail.note_end()
        rescue = venue.rescue_command(self._cluster, self.name)
        self._cluster.close_at_exit(self._native, endings, rescue)
        self._log_records.drain()
        for output in self._outputs:
            output._close(finished=False)

    def _leave(self, error: BaseException | None) -> None:
        if not self._is_open or self._process != os.getpid():
            return
        self._is_open, interrupted = False, isinstance(error, KeyboardInterrupt)
        self._state = "finished" if error is None else "cancelled" if interrupted else "failed"
        unfinished.discard(self)
        if self._cluster is not None and all(it.name != self.name for it in unfinished.jobs()):
            files.on_leaving(self.name, error)
        if error is None and self._trail:
            self._trail.note_finish()
        self._launcher.close()
        self._loop_copies.clear()
        salvage = lost_records.Salvage(self.name, self._outputs if error is not None else ())
        try:
            salvage.from_workers()
            blamed = not (error is None or interrupted or files.is_refusal(self._native, error))
            if self._cluster is not None and (blamed or interrupted):
                folder = self._cluster.temporary_folder() or self._cluster_folder
                complete = salvage.before_cancelling if interrupted else salvage.before_failing
                complete(folder, self._native)
            has_ended = self._native.leave(
                traceback.format_exception_only(error)[0].strip() if blamed else None
            )
            if (has_ended or interrupted) and self._trail:
                self._trail.note_end()
            if interrupted and self._cluster is not None:
                self._cancel(self._cluster)
            elif blamed and self._cluster is not None:
                if has_ended:
                    salvage.after_failing(folder)
                venue.export_if_temporary(self._cluster, self.name)
        finally:
            self._log_records.drain()
            # A finished job's outputs are complete by now, and any other has its own error.
            for output in self._outputs:
                with suppress(Error):
                    output._close(finished=error is None)
            if self._cluster is not None:
                self._cluster.close()

    def _cancel(self, cluster: _native.Cluster) -> None:
        try:
            cluster.cancel_own(self._native)
        except Error as error:
            return print(f"could not cancel the job `{self.name}`: {error}", file=sys.stderr)
        print(f"cancelled the job `{self.name}`", file=sys.stderr)
        venue.keep_interrupted(cluster, self.name)
