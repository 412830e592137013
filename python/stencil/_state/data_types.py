"""The classes and functions that anybody's export may name.

A pickle can call each with any arguments. So none may import, evaluate text, use a file, or get an
attribute by its name.
"""

import sys
from importlib import import_module
from typing import Any

_NAMES = {
    "builtins": "NotImplemented Ellipsis abs all any bool bytearray bytes complex dict enumerate "
    "filter float frozenset int iter len list map max min object range reversed round set slice "
    "sorted str sum tuple zip",
    "array": "_array_reconstructor array",
    "collections": "ChainMap Counter OrderedDict UserDict UserList defaultdict deque "
    "_deque_iterator _deque_reverse_iterator",
    "_collections": "_deque_iterator _deque_reverse_iterator",
    "copyreg": "__newobj__ __newobj_ex__ _reconstructor",
    "datetime": "date datetime time timedelta timezone",
    "decimal": "Decimal",
    "fractions": "Fraction",
    "functools": "partial",
    "itertools": "_tee _tee_dataobject accumulate chain combinations count cycle islice "
    "permutations product repeat starmap zip_longest",
    "operator": "itemgetter",
    "_operator": "add eq ge getitem gt le lt mul ne neg pow sub truediv",
    "argparse": "Namespace",
    "logging": "getLogger",
    "pathlib": "PosixPath PurePosixPath",
    "random": "Random",
    "re": "_compile",
    "statistics": "NormalDist fmean mean median",
    "time": "struct_time",
    "types": "SimpleNamespace",
    "uuid": "UUID",
    "zoneinfo": "ZoneInfo",
    "cftime": "_create_datetime",
    "dateutil": "relativedelta tzoffset tzutc weekday",
    "jax": "_reconstruct_array",
    "numpy": "Generator MaskedArray MaskedConstant RandomState SeedSequence __bit_generator_ctor "
    "__generator_ctor __pyx_unpickle_SeedSequence __randomstate_ctor "
    "_convert_to_stringdtype_kwargs _frombuffer _mareconstruct _reconstruct array asarray average "
    "broadcast_to clip copy cumsum diff dot empty full gradient interp matrix max mean median min "
    "nanmax nanmean nanmin nansum ndarray norm ones percentile poly1d prod quantile recarray roll "
    "scalar std sum var where zeros",
    "pandas": "BlockManager BlockPlacement DataFrame Interval NA Period Series SingleBlockManager "
    "_nat_unpickle __nat_unpickle _new_DatetimeIndex _new_Index _new_IntervalIndex "
    "_new_PeriodIndex _timedelta_unpickle _unpickle_block _unpickle_timestamp "
    "__pyx_unpickle_IntervalMixin __pyx_unpickle_NDArrayBacked",
    "pyarrow": "_restore_array py_buffer type_for_alias",
    "scipy": "",
    "xarray": "CFTimeIndex CopyOnWriteArray DataArray Dataset IndexVariable MemoryCachedArray "
    "NumpyIndexingAdapter PandasIndex PandasIndexingAdapter PandasMultiIndex "
    "PandasMultiIndexingAdapter Variable",
    "stencil": "Vector checked derived fill_derived fill_instance locked masked view",
}
"""By package. Releases move these among a package's modules."""
_BASES = {
    "builtins": "BaseException",
    "cftime": "datetime",
    "numpy": "ABCPolyBase BitGenerator dtype generic tuple",
    "pandas": "BaseOffset ExtensionArray ExtensionDtype Index",
    "scipy": "OptimizeResult _spbase tuple",
    "stencil": "tuple",
}
"""The package's own subclasses of these are data too."""
_PARTS = (
    *("dateutil.relativedelta", "dateutil.tz", "numpy.ma", "numpy.polynomial", "numpy.random"),
    *("numpy.rec", "scipy.optimize", "scipy.sparse", "scipy.special"),
)
"""No other module within a package is imported for a pickle, since some of them run a program."""


def find(module: str, name: str) -> Any:
    """What a pickle means by that name, if it is one of them. Otherwise None."""
    package = module.partition(".")[0]
    if package in ("math", "cmath"):
        return None if name.startswith("_") else vars(import_module(package)).get(name)
    if package not in _NAMES:
        return None
    import_module(next(filter(module.startswith, _PARTS), package))
    scope = getattr(sys.modules.get(module.replace("numpy.core", "numpy._core")), "__dict__", {})
    found = scope.get(name)
    if name in _NAMES[package].split() or type(found).__name__ == "ufunc":
        return found
    if not isinstance(found, type) or found.__module__.partition(".")[0] != package:
        return None
    bases = _BASES.get(package, "").split()
    return found if any(it.__name__ in bases for it in found.__mro__) else None
