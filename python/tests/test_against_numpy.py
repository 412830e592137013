"""Random jobs against whole-array NumPy, which shares none of the reference run's mistakes."""

import numpy as np
import pytest

from stencil import halo, write


def blur(padded, depth, corners):
    """Weighs each neighbour differently, in integers, so that any wrong cell shows."""
    rows, columns = (cells - 2 * depth for cells in padded.shape)
    offsets = [at for at in np.ndindex(2 * depth + 1, 2 * depth + 1) if corners or depth in at]
    return sum((7 * i + j + 1) * padded[i : i + rows, j : j + columns] for i, j in offsets) % 1009


def blur_tile(padded, depth, corners, scale):
    padded[depth:-depth, depth:-depth] = new = blur(padded, depth, corners)
    return new * scale


@pytest.mark.parametrize("seed", range(8))
def test_halos_through_subsets_edits_and_loops(job, seed):
    random = np.random.default_rng(seed)
    depth, tiles = int(random.integers(1, 4)), random.integers(1, 5, 2)
    corners, *periodic = (random.random(3) < 0.5).tolist()
    whole = random.integers(1000, size=tiles * depth + random.integers(6, size=2))
    # Odd seeds have land, and sums that no float can hold.
    sea, scale = random.random(whole.shape) >= seed % 2 * 0.3, 2 ** (seed % 2 * 38) + 1
    grid = job.grid(whole.shape, tiles, halo=depth, periodic=periodic, star=not corners, mask=sea)
    u, everywhere = grid.field("u", whole), set(job.partitions)
    whole *= sea
    total, expected = job.variable(0), 0

    def some(partitions, share):
        return {each for each in sorted(partitions) if random.random() < share}

    def step_whole(partitions):
        padded = whole
        for axis, wraps in enumerate(periodic):
            widths = [(depth, depth) if each == axis else (0, 0) for each in range(2)]
            padded = np.pad(padded, widths, "wrap" if wraps else "constant")
        new = blur(padded, depth, corners) * sea
        for each in partitions:
            whole[grid.index(each)] = new[grid.index(each)]
        return scale * sum(int(new[grid.index(each)].sum()) for each in partitions)

    subsets, live = [everywhere, some(everywhere, 0.6), some(everywhere, 0.6)], set(everywhere)
    handles = [job.subset(each) for each in subsets]
    for step in job.steps(18):
        if step % 4 == 3:
            removed, added = some(live - {min(live)}, 0.3), some(everywhere - live, 0.6)
            job.edit(remove=removed, add=added)
            live = live - removed | added
            for each in removed:
                whole[grid.index(each)] = 0
        rounds, count, over = int(random.integers(1, 4)), job.variable(0), handles[step % 3]
        with job.repeat() as loop:
            total += job.launch(
                blur_tile, write(halo(u)), depth, corners, scale, reduce="sum", over=over
            )
            count += 1
            loop.until(count >= rounds)
        expected += sum(step_whole(live & subsets[step % 3]) for _ in range(rounds))
    np.testing.assert_array_equal(u.fetch(), whole)
    assert int(total) == expected
