#!/usr/bin/env python3
"""Logs the CPU time that a virtual machine's host withholds, which is called steal.

  log              run it on each machine, into a file of its own, until you kill it
  merge FILE...    prints CSV: the median, third worst and worst machine at each moment

The machines' clocks must agree to about a second.
"""

import collections
import statistics
import sys
import time

PERIOD_S = 4
# Of the first eight times in /proc/stat, which add up to the whole, steal is the last.
TIMES = 8


def times():
    with open("/proc/stat") as stat:
        return [int(word) for word in stat.readline().split()[1 : 1 + TIMES]]


def log():
    before = times()
    while True:
        # Every machine wakes at the same moments.
        time.sleep(PERIOD_S - time.time() % PERIOD_S)
        now = times()
        spent = [after - earlier for earlier, after in zip(before, now, strict=True)]
        if sum(spent):
            moment = PERIOD_S * round(time.time() / PERIOD_S)
            print(moment, round(100 * spent[-1] / sum(spent)), flush=True)
            before = now


def merge(paths):
    moments = collections.defaultdict(dict)
    for path in paths:
        with open(path) as lines:
            for moment, percent in map(str.split, lines):
                moments[int(moment)][path] = int(percent)
    print("unix_s,median_machine_percent,third_worst_percent,worst_percent")
    for moment, machines in sorted(moments.items()):
        worst = sorted(machines.values())[-3:]
        print(moment, statistics.median_high(machines.values()), worst[0], worst[-1], sep=",")


match sys.argv[1:]:
    case ["log"]:
        log()
    case ["merge", *paths] if paths:
        merge(paths)
    case _:
        raise SystemExit(__doc__)
