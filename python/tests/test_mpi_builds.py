"""Programs that `stencil mpicc` and `stencil mpif90` build do what the MPI standard says."""

import pytest
from mpi_lab import build
from support import run


@pytest.mark.parametrize("name", ["libstencil_mpi.a", "mpi.h", "*"])
def test_a_damaged_cache_is_not_used(tmp_path, name):
    folder = tmp_path / "model"
    folder.mkdir()
    source = "#include <mpi.h>\nint main() { MPI_Init(0, 0); return MPI_Finalize() - MPI_SUCCESS; }"
    build(folder, source)
    assert [it.write_bytes(b"") for it in tmp_path.glob(f"mpi-cache/stencil-mpi/*/{name}")]
    build(folder, source)
    run("mpirun", "--reference", "-n", 1, "./model", cwd=folder)
