"""Background work whose failure must not go unnoticed: nothing awaits it, and its process cannot do without it."""

import asyncio
import os
import threading
from collections.abc import Callable, Coroutine
from typing import Any, TypeVar

import structlog

Result = TypeVar("Result")

logger = structlog.get_logger()

_is_failure_fatal = False


def exit_on_background_failure() -> None:
    """For the main function of a process that is restarted when it ends. Otherwise a failure is only logged."""
    global _is_failure_fatal
    _is_failure_fatal = True


def start_task(coroutine: Coroutine[Any, Any, Result]) -> asyncio.Task[Result]:
    """Like `asyncio.create_task`. Any exception of `coroutine` is a failure; its cancellation is not."""
    task = asyncio.create_task(coroutine)
    task.add_done_callback(_check_task)
    return task


def start_thread(name: str, function: Callable[[], object]) -> None:
    def run_function() -> None:
        try:
            function()
        except Exception as error:
            _report_failure(name, error)

    threading.Thread(target=run_function, name=name, daemon=True).start()


def _check_task(task: asyncio.Task[Any]) -> None:
    if not task.cancelled() and (error := task.exception()) is not None:
        _report_failure(getattr(task.get_coro(), "__qualname__", task.get_name()), error)


def _report_failure(name: str, error: BaseException) -> None:
    try:
        logger.error("background_task_failed", task=name, error=repr(error), exc_info=error)
    finally:
        if _is_failure_fatal:
            os._exit(1)
