# xarray's coders apply the CF conventions

## The problem

Sixteen scripts, made from public bug reports and real files, failed at 2c8e4fa, eight of them silently. Packed data was rounded twice,
a float32 output's fill value masked nothing, 290 K read back as 342.5 K, and a date was stored as 9.5e17 days.
Most came from decoding and encoding the conventions by hand.

## The options

| Option | Verdict |
|---|---|
| Mend each fault in our own coders | Not built. Users compare with xarray, so every difference from it would be the next fault |
| `xarray.open_dataset` for each tile | Not built. It loads every index in the file, and cannot open a Zarr array whose axes have no names |
| **Read the stored items ourselves, and hand them to xarray's coders** | Chosen. `_io/cf.py` is the only caller |

xarray unpacks, masks, converts unsigned and boolean types, joins characters, and codes dates and Zarr's `_FillValue`.
We prepare the attributes: a fill value is rounded to the type of its items, and floats that claim to be packed are refused.
Outputs are never packed, so their items need no encoding. Exports hold the fields' bits and no CF attributes.

## What it costs

Milliseconds for a record on 16 tiles: the first call, and then the median of 9 more (3 for the large array).
Both are debug builds. They ran at once on 32 cores with a load average near 60, so differences of under a factor of two mean little.
The `.npy` code is the same in the last two columns, which shows how bad the noise can be.

| Call | 2c8e4fa | xarray for every fill value | Only for one that occurs (chosen) |
|---|---|---|---|
| 64 x 64, NetCDF floats | 282, 60 | 5,455, 63 | 2,764, 44 |
| 64 x 64, NetCDF packed | 79, 45 | 174, 77 | 2,659, 54 |
| 64 x 64, Zarr floats | 1,306, 93 | 2,116, 110 | 1,530, 90 |
| 64 x 64, output and flush | 599, 141 | 390, 170 | 649, 108 |
| 3,000 x 3,000, `.npy` | 721, 302 | 1,231, 48 | 866, 423 |
| 3,000 x 3,000, NetCDF floats | 296, 81 | 3,155, 143 | 265, 81 |
| 3,000 x 3,000, NetCDF packed | 90, 138 | 247, 167 | 2,685, 105 |
| 3,000 x 3,000, Zarr floats | 872, 119 | 1,098, 271 | 757, 123 |
| 3,000 x 3,000, Zarr packed | 86, 90 | 162, 145 | 146, 136 |
| 3,000 x 3,000, output and flush | 983, 800 (in another run 1,510, 1,496) | 1,276, 1,017 | 1,369, 1,037 |

The loss is the import: 0.45 s of CPU for xarray, and 1.1 s more at its first decoding, when it imports Dask if that is installed.
Every NetCDF float has a default fill value, so the first version paid that in every kernel process.
Floats that hold none of their fill values now skip the coder, which would return them unchanged.
A process still pays once when it first meets packed or missing items, and the driver when it first meets a file's coordinates.

## Checks

`test_generated_datasets.py` compares `read`, `upload`, outputs and exports with xarray. With two jobs for each seed, it took 6 to 15 s
a seed under a profiler and a load average of 100, mostly in launches that wait for a new kernel process. Fifty seeds now share their jobs.
Seeds 0 to 999 pass, and a fifth of them run on a cluster, for the exports. Each planted bug failed it:

| Planted bug | First seed that failed |
|---|---|
| `read` rounds through float32 | 1 |
| `upload` ignores the order of coordinates | 0 |
| An export shows NaN as zero | 0 |
| An output drops auxiliary coordinates | 0 |
| An output's fill value is not rounded to its type | 87, which is beyond the default 40. `test_conventions.py` fails at once |

## Files that are cut short

The NetCDF library gives zeros for whatever lies beyond the end of a classic file, and so does xarray. `read` refuses a classic file that is
smaller than its variables. The library does not tell the length of the header, so a cut that is shorter than the header still passes.
