"""PageRank: a job that is no grid. Partitions are shards of pages, joined where links cross."""

import hashlib

import numpy as np

import stencil
from stencil import halo, write

SHARDS, PAGES_PER_SHARD, DAMPING = 12, 500, 0.85
PAGES = SHARDS * PAGES_PER_SHARD


def spread(outbox, rank, links):
    """Shares each page's rank among its links. Returns the rank of the pages that have none."""
    source, target = links.reshape(-1, 2).T
    degree = np.bincount(source, minlength=len(rank))
    share = rank[source] / degree[source]
    shard, page = np.divmod(target, PAGES_PER_SHARD)
    for reader in outbox.readers:
        theirs = shard == reader
        outbox.send(reader, np.bincount(page[theirs], share[theirs], PAGES_PER_SHARD))
    return rank[degree == 0]


def gather(rank, inbox, stranded):
    """Adds up what has arrived, which is always in one order. Returns the change in each page."""
    new = (1 - DAMPING) / PAGES + DAMPING * (sum(inbox.values()) + stranded / PAGES)
    change = abs(new - rank)
    rank[:] = new
    return change


def make_web():
    """Links that mostly stay near their page."""
    random = np.random.default_rng(1)
    source = random.integers(PAGES, size=4 * PAGES)
    return source, (source + random.integers(-900, 900, len(source)) ** 3 // 900**2) % PAGES


def check(rank, source, target):
    """The ranks must be a fixed point, by a computation that knows nothing of shards."""
    degree = np.bincount(source, minlength=PAGES)
    inflow = np.bincount(target, rank[source] / degree[source], PAGES)
    again = (1 - DAMPING) / PAGES + DAMPING * (inflow + rank[degree == 0].sum() / PAGES)
    assert abs(again - rank).sum() < 1e-9 and abs(rank.sum() - 1) < 1e-9


def main():
    source, target = make_web()
    home, page = np.divmod(source, PAGES_PER_SHARD)
    edges = np.unique(np.column_stack([home, target // PAGES_PER_SHARD]), axis=0)

    with stencil.Job() as job:
        shares = job.graph(SHARDS, edges.tolist()).messages("shares")
        links = job.list("links", np.int64)
        links.upload([np.column_stack([page, target])[home == n].ravel() for n in range(SHARDS)])
        rank = job.array("rank", PAGES_PER_SHARD)
        rank.upload([1 / PAGES] * SHARDS)

        rounds = job.variable(0)
        with job.repeat(max_rounds=500) as loop:
            stranded = job.launch(spread, write(shares), rank, links, reduce="sum")
            change = job.launch(gather, write(rank), halo(shares), stranded, reduce="sum")
            rounds.set(rounds + 1)
            loop.until(change < 1e-10)

        ranks = np.concatenate(list(rank.fetch().values()))
        print(f"converged in {int(rounds)} rounds; the best page is {ranks.argmax()}")

    check(ranks, source, target)
    print("digest", hashlib.sha256(ranks).hexdigest())


if __name__ == "__main__":
    main()
