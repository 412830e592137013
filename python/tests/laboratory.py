"""A folder in which scripts run beside packages that count as installed."""

import os

from support import run


class Laboratory:
    def __init__(self, folder, **packages):
        self.folder, self.installed = folder, folder / "site-packages"
        self.installed.mkdir(exist_ok=True)
        self.path = os.pathsep.join(filter(None, (str(self.installed), os.getenv("PYTHONPATH"))))
        for name, source in packages.items():
            (self.installed / f"{name}.py").write_text(source)

    def run(self, script, code=0, where=("--reference",)):
        """Returns its output and its errors."""
        (self.folder / "model.py").write_text(script)
        variables = os.environ | {"PYTHONPATH": self.path}
        return run("run", "model.py", *where, cwd=self.folder, env=variables, code=code)
