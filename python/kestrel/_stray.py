"""Makes the exceptions that Python would only print fail the run, such as those of threads and `atexit`."""

import functools
import logging
import sys
import threading

from kestrel import _core


def note(error: BaseException | None) -> None:
    if not isinstance(error, SystemExit) or error.code not in (None, 0):
        _core.note_stray_failure(f"{type(error).__name__}: {error}".encode(errors="backslashreplace"))


def of_task(record: logging.LogRecord) -> bool:
    if record.levelno >= logging.ERROR and record.exc_info:
        note(record.exc_info[1])
    return True


@functools.cache
def watch() -> None:
    print_of_thread, print_unraisable = threading.excepthook, sys.unraisablehook

    def of_thread(caught: threading.ExceptHookArgs) -> None:
        print_of_thread(caught)
        note(caught.exc_value)

    def unraisable(caught: "sys.UnraisableHookArgs") -> None:
        print_unraisable(caught)
        note(caught.exc_value)

    threading.excepthook, sys.unraisablehook = of_thread, unraisable
    logging.getLogger("asyncio").addFilter(of_task)
