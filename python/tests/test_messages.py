"""Messages, against a plain Python model of queues."""

from collections import defaultdict

import numpy as np
import pytest

from stencil import TASK, halo, write


def send(outbox, task, stamp):
    for reader in outbox.readers:
        outbox.send(reader, [100 * stamp + task.partition])


def receive(log, inbox):
    log.items = np.concatenate([log.items, *inbox.values()])


def exchange(log, inbox, outbox, task, stamp):
    receive(log, inbox)
    send(outbox, task, stamp)


@pytest.mark.parametrize("seed", range(6))
def test_each_is_delivered_once_through_subsets_edits_and_loops(job, seed):
    random, ids = np.random.default_rng(seed), range(6)

    def some(things, share):
        return {each for each in sorted(things) if random.random() < share}

    def pairs():
        return [(source, reader) for source in sorted(live) for reader in sorted(live)]

    live = set(ids)
    edges = some(pairs(), 0.5)
    graph = job.graph(live, edges)
    mail, log = graph.messages("mail", np.int64), job.list("log", np.int64)
    queues, logs = defaultdict(list), defaultdict(list)
    subsets = [set(ids), some(ids, 0.5), some(ids, 0.5)]
    for stamp in job.steps(60):
        action, chosen = int(random.integers(7)), subsets[random.integers(3)]
        if action == 6:
            removed, added = some(live - {0}, 0.25), set(ids) - live
            cut, live = some(edges, 0.1), live - removed | added
            kept = {edge for edge in edges - cut if not removed & set(edge)}
            edges = kept | some(set(pairs()) - edges, 0.3)
            graph.edit(disconnect=cut, remove=removed, add=added, connect=edges - kept)
            queues = defaultdict(list, {edge: queues[edge] for edge in kept})
            logs.update({each: [] for each in removed})
            continue
        sends, receives = action in (0, 1, 2, 5), action >= 3
        arguments = [write(log), halo(mail)] * receives + [write(mail), TASK, stamp] * sends
        kernel = exchange if sends and receives else send if sends else receive
        rounds, count, over = int(random.integers(1, 3)), job.variable(0), job.subset(chosen)
        with job.repeat() as loop:
            job.launch(kernel, *arguments, over=over)
            count += 1
            loop.until(count >= rounds)
        for _ in range(rounds):
            for source, reader in sorted(edges):
                if receives and reader in chosen:
                    logs[reader] += queues.pop((source, reader), [])
                if sends and source in chosen:
                    queues[source, reader].append(100 * stamp + source)
        if stamp % 10 == 9 or stamp > 55:
            got = {at: items.tolist() for at, items in log.fetch().items()}
            assert got == {at: logs[at] for at in live}


def test_a_new_partition_gets_nothing_that_was_sent_to_its_id(job):
    graph = job.graph(2, [(0, 1)])
    mail, log = graph.messages("mail", np.int64), job.list("log", np.int64)
    job.launch(send, write(mail), TASK, 1)
    graph.edit(remove=[1])
    graph.edit(add=[1], connect=[(0, 1)])
    job.launch(send, write(mail), TASK, 2)
    job.launch(receive, write(log), halo(mail))
    assert log.fetch()[1].tolist() == [200]


@pytest.mark.parametrize(("corners", "neighbours"), [(False, 4), (True, 8)])
def test_diagonal_tiles_are_neighbours_only_if_asked(job, corners, neighbours):
    grid = job.grid((3, 3), (3, 3), periodic=True, corners=corners)
    mail, one = grid.messages("mail"), job.array("one", 1)
    with job.repeat() as loop:
        seen = job.launch(len, halo(one, grid), reduce="max")
        loop.until(seen > 0)
    readers = job.launch(lambda outbox: len(outbox.readers), write(mail), reduce="max")
    assert int(seen) == int(readers) == neighbours
