"""Whether a job is cancelled, stored so that it outlives the workers.

Answers are write-once, so each cancellation and each later submission adds a numbered key. An odd count is cancelled.
"""

from collections.abc import Callable

from gridtwin.versions.answers import AnswerStore


def _get_change_key(job_id: str, index: int) -> str:
    return f"what-if/cancellation/{job_id}/{index}"


async def _count_changes(answers: AnswerStore, job_id: str) -> int:
    count = 0
    while await answers.list_chunks(_get_change_key(job_id, count)):
        count += 1
    return count


async def is_job_cancelled(answers: AnswerStore, job_id: str) -> bool:
    return await _count_changes(answers, job_id) % 2 == 1


async def set_job_cancelled(
    answers: AnswerStore, job_id: str, is_cancelled: bool, require_connection: Callable[[], None] = lambda: None
) -> None:
    """`require_connection` raises if the caller has abandoned its request, which must not undo a later one.

    It runs after the changes are counted, so the request was still pending when the last of them was made.
    """
    count = await _count_changes(answers, job_id)
    if count % 2 != is_cancelled:
        require_connection()
        await answers.put_answer(_get_change_key(job_id, count), b"cancelled" if is_cancelled else b"submitted")
