# Making room under the limit on lines

**The problem.** The product was 442 lines under its limit, and planned work needed 1,450. The aim was to delete 1,200 lines with no change that a user sees.
It was missed: the count fell by 739, and 193 of those were moved and not deleted.

| Change | Lines |
|---|---|
| The messages, saves and fields that only served undoing files | 148 |
| Unused functions, hand-written text that a derive gives, and one struct for a driver's start | 167 |
| Code that only tests call, moved to `testing.rs` files, which are not counted | 193 |
| One `Turn` for the components of a job's coordinator, in place of up to six arguments each | 175 |
| One `View` for judging requests and drains, and one choice of machine for store requests | 56 |

`Turn` lends a component more than it may need, so a signature no longer says whether it changes the inventory. That is its price.

## What the searches found

| Search | Result |
|---|---|
| Every public Rust item and field marked deprecated, and the compiler's warnings counted outside tests | Under 150 lines unused |
| `vulture`, and bindings with no caller | Nothing |
| `duplicates`, and a comparison of tokens | No copy of more than about ten lines |
| Stricter lints of Clippy and Ruff, and a list of hand-written standard traits | Nothing that would shorten the code without obscuring it |

The crates of MPI, the balancer, placement and the worker's executor were left to others. Most of Python's private packages were searched only by tools.

## What looks removable, and is not

- **The controller's checks of restored and striped files** (about 250 lines). A log of format 5 derives a job's failure from them as it is applied. Without them it would give another state.
- **The check of inputs after a rollback** (about 100 lines). Users see its refusal.
- **Separate encodings of moves and packs.** A move frees its pages as it goes, and carries halos. A pack does neither.
- **The kinds of checkpoint.** `state/parts/checkpoints.rs` already has their transitions in one table.
- **The list of Python bindings.** PyO3's declarative module saved five lines.
