# Comparing captured data in a rerun

## The problem

A driver that is run again must issue what its job's record holds. Fingerprints left caches out, since
what those hold depends on the steps that a driver skips, and Stencil read code to guess which cached
functions draw random numbers. A draw inside pandas escaped the guess, and a rerun mixed two seeds.
A refusal also did not say what differed, because the record has only a digest of each block.

## The options

| Option | Outcome |
|---|---|
| Follow calls further into packages | Each earlier extension left another miss. Deleted |
| Put whole caches in the fingerprint | Not built: a driver that skips steps holds other entries, and would be refused |
| Record seeds, and make `np.empty` give zeros | Not built: it changes what plain Python would do |
| Keep a small mark of each cached call and result with the job, and compare those that both drivers hold | Chosen. The 13 ways of drawing in `test_rerun_data.py` are refused with another seed, and right with the first |

Beyond 100,000 results, unmarked ones count in the fingerprint. A script with 100,001 calls, of which
one read other data, is now refused.

Strictness refuses some sound scripts: a time beside a cached result, a buffer from `np.empty`, and a
`KDTree`, whose pickle differs in each process. Only repeating the work could show that these are
harmless. Each refusal gives a declaration, or an export and a resume, and tests run those remedies.

## Naming the difference

The job keeps a mark for each variable at a kernel's first launch, up to 2,000 in all.

The first version compared every later launch with those marks. The generative test showed the flaw:
a driver that altered only graph 5 was also told that four variables of graph 0 differed, though they
had changed in the same way for the first driver. Marking every launch would be exact, but would add
pieces to the record in steps that now declare nothing, so it was not built. A difference at a
driver's first launch of a kernel is now named alone. If there is none, the refusal lists the
variables that vary, and says that they may differ.
