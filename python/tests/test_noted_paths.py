"""The preloaded library notes every path that `strace` sees."""

import os
import re
import socket
import subprocess
import sys
import threading
from contextlib import suppress
from pathlib import Path

import pytest

import stencil

IN_PYTHON = """
import ctypes, glob, multiprocessing, os, pathlib, shutil, sqlite3, subprocess, tempfile
import h5py, netCDF4, numpy as np
np.save("a", [1]), np.load("a.npy", mmap_mode="r+"), np.fromfile("in/1")
os.path.exists("absent"), os.access("in/2", os.R_OK), glob.glob("tree/*/*"), os.statvfs("in/3")
shutil.copytree("tree", "copy"), shutil.move("copy", "moved"), shutil.rmtree("moved")
os.symlink("in/4", "link"), os.readlink("link"), os.link("in/5", "hard"), os.truncate("in/6", 1)
os.utime("in/7"), os.chmod("in/8", 0o600), pathlib.Path("new").touch(), tempfile.mkdtemp(dir=".")
for kind in ("NETCDF3_CLASSIC", "NETCDF4"):
    for mode in ("w", "r+", "r"):
        netCDF4.Dataset(kind, mode, format=kind).close()
h5py.File("a.h5", "w").close(), sqlite3.connect("a.db").execute("create table a (b)")
subprocess.run(["cat", "in/9"], env={}), os.system("cat in/10"), os.popen("cat in/11").read()
actions = [(os.POSIX_SPAWN_OPEN, 1, "spawned", os.O_WRONLY | os.O_CREAT, 0o600)]
os.waitpid(os.posix_spawnp("cat", ["cat", "in/12"], {}, file_actions=actions), 0)
child = multiprocessing.get_context("fork").Process(target=os.remove, args=["in/13"])
child.start(), child.join()
try:
    ctypes.CDLL("in/14")
except OSError:
    pass
"""
IN_SHELL = """set -e
cat in/1 >a; echo >>b; test -f in/2; echo tree/*/*; ls -lR tree; cp -a tree copy; mv copy moved
find moved -name leaf -delete; rm -r moved; sed -i s/1/2/ in/3; sort -o c in/4; gzip in/5
tar cf d.tar tree; mkdir -p e/f; tar xf d.tar -C e; ln -s in/6 g; touch h; du tree; grep -r 1 tree
env -i /bin/sh -c 'cat in/7'; echo in/8 | xargs cat; awk '{print >"i"}' in/9; dd if=in/10 of=j
bash -c 'read line <in/11; cd tree; : >k'; realpath in/12; mktemp -p .; truncate -s0 in/13
"""
IN_C = """
#define _GNU_SOURCE
#include <dirent.h>
#include <dlfcn.h>
#include <fcntl.h>
#include <fts.h>
#include <ftw.h>
#include <glob.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>
static int visit(const char *path, const struct stat *it, int type, struct FTW *at) { return 0; }
int main(int count, char **words) {
  glob_t found;
  struct dirent **names;
  struct stat status;
  char file[] = "fileXXXXXX", folder[] = "folderXXXXXX", *roots[] = {"tree/c", NULL};
  char *none[] = {NULL};
  glob("tree/a/*", 0, NULL, &found), glob("in/1", 0, NULL, &found), nftw("tree/b", visit, 4, 0);
  for (FTS *walk = fts_open(roots, FTS_PHYSICAL | FTS_NOCHDIR, NULL); fts_read(walk);) {}
  scandir("tree/d", &names, NULL, NULL), mkstemp(file), mkdtemp(folder), creat("a", 0600);
  freopen("in/2", "r", stdin), open("in/3", count - 1), remove("in/4"), rename("in/5", "b");
  // Programs that were built for glibc before 2.33 call this in place of `stat`.
  int (*old_stat)(int, const char *, struct stat *) = dlsym(RTLD_DEFAULT, "__xstat");
  old_stat(0, "in/6", &status);
  clearenv(), system("cat in/7 'in/8'"), pclose(popen("cat in/9", "w"));
  return execle("/bin/cat", "cat", "in/10", NULL, none);
}
"""
IN_CPP = """
#include <filesystem>
#include <fstream>
using namespace std::filesystem;
int main() {
  std::ofstream("a") << std::ifstream("in/1").rdbuf();
  copy("tree", "copy", copy_options::recursive), rename("copy", "moved"), remove_all("moved");
  return exists("absent") || !file_size("in/2") || !create_directories("b/c");
}
"""
IN_FORTRAN = """
logical :: is_there
inquire(file="absent", exist=is_there)
open(10, file="in/1"); read(10, *) i; close(10, status="delete")
open(10, file="in/2"); write(10, *) i; close(10)
open(10, file="in/3", position="append"); write(10, *) i; close(10)
open(10, file="a", access="direct", recl=4, status="replace"); write(10, rec=2) i; close(10)
write(11, *) i
call rename("in/4", "b"); call execute_command_line("cat in/5")
end
"""
PROGRAMS = {
    "python": (None, IN_PYTHON),
    "shell": (None, IN_SHELL),
    "c": ("cc -w -O2 -D_FORTIFY_SOURCE=2 -xc", IN_C),
    "c with 64 bits": ("cc -w -D_FILE_OFFSET_BITS=64 -xc", IN_C),
    "c++": ("c++ -std=c++17 -xc++", IN_CPP),
    "fortran": ("gfortran -ffree-form -xf95", IN_FORTRAN),
}
CHANGES = re.compile(r"(unlink|rename|mkdir|rmdir|truncate|creat)\w*\(|.*O_(WRONLY|TRUNC)")
"""The system calls that surely change their paths."""


@pytest.fixture(scope="module")
def preloaded():
    """The path of the library, which a process holds once it has run a kernel."""
    with stencil.Job(reference=True) as job:
        job.launch(lambda u: None, job.grid((1,), (1,)).field("u"))
    descriptors = Path(f"/proc/{os.getpid()}/fd").iterdir()
    return next(it for it in descriptors if "stencil-paths" in os.path.realpath(it))


def observe(listener, noted):
    """Lets each call go on. `crates/paths/src/wire.rs` describes the messages."""
    with suppress(OSError):
        while True:
            with listener.accept()[0] as connection:
                message = os.fsdecode(connection.recv(1 << 16))
                if message[0].islower():
                    path = os.path.normpath(os.path.join(*message.split("\0")[1:]))
                    noted |= {(path, False), (path, message[0] in "uaenmdf")}
                connection.send(bytes(5))


def traced(log, folder):
    """Each path under `folder` in one process's system calls, and whether that was changed."""
    here = folder
    for line in log.read_text().splitlines():
        paths = re.findall(r'(?:<([^>]*)>, )?"([^"]+)"', line.partition("{")[0])
        # `realpath` asks this of each folder, and so does the observer for each path it hears.
        if line.startswith("readlink(") and "EINVAL" in line and os.path.isdir(paths[0][1]):
            continue
        # The other strings of these calls are no paths that they use.
        if re.match(r"execve|readlink|\w+xattr", line):
            paths = paths[:1]
        elif line.startswith(("symlink", "getcwd")):
            paths = paths[1:]
        for start, name in paths:
            path = os.path.normpath(os.path.join(start or here, name))
            if path.startswith(f"{folder}/"):
                yield path, bool(CHANGES.match(line)) and " = -1" not in line
        if changed := re.match(r'f?chdir\(\d*[<"](.*)[>"]\) += 0', line):
            here = os.path.join(here, changed[1])


def missed_paths(preloaded, command, folder):
    """Runs a command in `folder`, and returns what `strace` saw there and the library did not."""
    address, noted = f"stencil-test-{os.urandom(16).hex()}", set()
    variables = ["-E", f"LD_PRELOAD={preloaded}", "-E", f"STENCIL_PATHS={address}:program"]
    strace = [
        "strace",
        "-ff",
        "-y",
        "-e",
        "trace=%file,fchdir",
        "-o",
        folder.parent / "log",
        *variables,
    ]
    with socket.socket(socket.AF_UNIX, socket.SOCK_SEQPACKET) as listener:
        listener.bind(f"\0{address}")
        listener.listen()
        threading.Thread(target=observe, args=(listener, noted), daemon=True).start()
        subprocess.run([*strace, *command], cwd=folder, check=True)
        listener.shutdown(socket.SHUT_RDWR)
    seen = {it for log in folder.parent.glob("log.*") for it in traced(log, folder)}
    assert len(seen) >= 10
    return seen - noted


def test_an_answer_is_read_although_linux_reports_the_end_before_it(preloaded, tmp_path):
    """Linux does so about once in a million calls. Here `strace` does it for every call."""
    address = f"stencil-test-{os.urandom(16).hex()}-required"
    variables = ["-E", f"LD_PRELOAD={preloaded}", "-E", f"STENCIL_PATHS={address}:program"]
    strace = ["strace", "-e", "inject=recvmsg:retval=0:when=1+2", "-o", "log", *variables]
    (tmp_path / "in").write_text("1")
    with socket.socket(socket.AF_UNIX, socket.SOCK_SEQPACKET) as listener:
        listener.bind(f"\0{address}")
        listener.listen()
        threading.Thread(target=observe, args=(listener, set()), daemon=True).start()
        assert subprocess.check_output([*strace, "cat", "in", "in"], cwd=tmp_path) == b"11"
        listener.shutdown(socket.SHUT_RDWR)
    assert "INJECTED" in (tmp_path / "log").read_text()


@pytest.mark.parametrize("language", PROGRAMS)
def test_no_path_is_missed(preloaded, tmp_path, language):
    folder, (compiler, source) = tmp_path / "work", PROGRAMS[language]
    for name in [*(f"in/{it}" for it in range(15)), *(f"tree/{it}/leaf" for it in "abcd")]:
        (folder / name).parent.mkdir(parents=True, exist_ok=True)
        (folder / name).write_text("1\n")
    command = [sys.executable if language == "python" else "sh", "-c", source]
    if compiler:
        command = [tmp_path / "program"]
        subprocess.run([*compiler.split(), "-", "-o", *command], input=source.encode(), check=True)
    assert not missed_paths(preloaded, command, folder)
