"""Lets a launcher start many nodes of one script by forking, which saves each the interpreter's start.

The fork comes as the script imports kestrel, and only if it has done nothing yet but import from the standard
library. The launcher's side is src/link/fork_server.hpp.
"""

import ast
import gc
import os
import sys
import time

from kestrel import _core

LINK = 3  # a socket to the launcher
LONGEST_REQUEST = 1 << 18


def is_standard(name: str) -> bool:
    package = name.partition(".")[0]
    file = getattr(sys.modules.get(package), "__file__", None) or os.__file__
    return package in sys.stdlib_module_names and file.startswith(os.path.dirname(os.__file__))


def is_harmless(statement: ast.stmt) -> bool:
    match statement:
        case ast.Import(names):
            modules = [alias.name for alias in names]
        case ast.ImportFrom(str(module), level=0):
            modules = [module]
        case _:
            return isinstance(statement, ast.Expr) and isinstance(statement.value, ast.Constant)
    return all(name == "kestrel" or is_standard(name) for name in modules)


def has_only_imported() -> bool:
    frame = sys._getframe()
    while frame.f_back:
        frame = frame.f_back
    try:
        with open(frame.f_code.co_filename, "rb") as script:
            statements = ast.parse(script.read()).body
        alone = os.path.samefile(script.name, sys.argv[0]) and len(os.listdir("/proc/self/task")) == 1
    except (OSError, SyntaxError):
        return False
    return alone and all(is_harmless(one) for one in statements if one.lineno <= frame.f_lineno)


def fork_for(launcher: int) -> bool:
    """True in the new process. It is an orphan, which the launcher adopts."""
    if middle := os.fork():
        os.waitpid(middle, 0)
        return False
    try:
        middle = os.getpid()
        if os.fork():
            os._exit(0)
        while os.getppid() == middle:
            time.sleep(0.0002)
        _core.die_with_parent(launcher)
        os.setpgid(0, 0)
        os.write(LINK, str(os.getpid()).encode())
    except OSError:
        os._exit(1)  # the launcher starts one afresh
    return True


def redirect(outputs: list[int]) -> None:
    for standard, output in enumerate(outputs, 1):
        os.dup2(output, standard)
        os.close(output)


def serve(launcher: int) -> None:
    """Returns only in a new node."""
    redirect([os.open(os.devnull, os.O_WRONLY) for _ in range(2)])
    gc.freeze()  # or each node's first collection would copy every page
    while request := os.read(LINK, LONGEST_REQUEST):
        name, layout, stamp, output, errors, *arguments = map(os.fsdecode, request.split(b"\0"))
        outputs = [os.open(path, os.O_WRONLY) for path in (output, errors)]
        if fork_for(launcher):
            redirect(outputs)
            os.environ.update(KESTREL_NODE=name, KESTREL_LAYOUT=layout, KESTREL_STAMP=stamp)
            sys.orig_argv[len(sys.orig_argv) - len(sys.argv) + 1 :] = arguments
            sys.argv[1:] = arguments
            return
        for one in outputs:
            os.close(one)
    os._exit(0)


def offer(launcher: int) -> None:
    if os.getppid() != launcher:
        return  # a wrapper has passed the variable on, and perhaps not the socket
    if has_only_imported() and fork_for(launcher):
        try:
            serve(launcher)
        except OSError:
            os._exit(1)
    os.close(LINK)
