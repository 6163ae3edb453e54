"""Stand-ins for a client, which make each of its calls through a queue and wait for the end."""

import asyncio
import functools
import random
import select
import time

import poolkv

WRITES = ("put", "save", "delete", "commit", "clear")
LATE_BLOCKS = 32  # How many blocks an awaiting caller takes from a stream after its timeout.


def given_up(call: str) -> poolkv.Error:
    """All that a caller knows of a call whose result it never saw."""
    is_write = call.startswith(WRITES) and call != "save_wait"
    return (poolkv.OutcomeUnknown if is_write else poolkv.Retry)("given up")


def unpack(result: object, pieces: list[memoryview]) -> object:
    """Does with a copy what a read into these buffers would have done with its value."""
    if not isinstance(result, poolkv.Copy):
        return result
    left, size = memoryview(result), len(result)
    result.release()  # The memoryview keeps the bytes.
    if size > sum(map(len, pieces)):
        return poolkv.InvalidArgument("it does not fit")
    for piece in pieces:
        length = min(len(piece), len(left))
        piece[:length], left = left[:length], left[length:]
    return size


class Caller:
    def __init__(self, client: poolkv.Client, chance: random.Random):
        self._client, self._random = client, chance

    def __getattr__(self, call: str):
        return functools.partial(self._make, call)

    def restore_stream(self, *arguments, **options):
        """A queue's can only be awaited."""
        return self._client.restore_stream(*arguments, **options)

    def _moment(self) -> float:
        """From before a thread has taken the call until a large one is well under way."""
        return 0.00002 * 1000 ** self._random.random()

    def _queue(self, polled: bool) -> poolkv.Queue:
        return self._client.queue(max_threads=self._random.choice([1, 4]), polled=polled)


class Polled(Caller):
    """Waits on the queue's descriptor, with another call beside, and sometimes interrupts."""

    def __init__(self, client: poolkv.Client, chance: random.Random):
        super().__init__(client, chance)
        self._calls = self._queue(polled=True)

    def _make(self, call: str, *arguments, **options):
        other = self._calls.limits(timeout=options["timeout"])
        pending = getattr(self._calls, call)(*arguments, **options)
        tickets = {other.ticket, pending.ticket}
        patience = self._moment() if self._random.random() < 0.3 else None
        while tickets:
            if not select.select([pending.queue.fileno()], [], [], patience)[0]:
                pending.interrupt()
                patience = None
            for ticket in self._calls.drain():
                tickets.remove(ticket)
        assert pending.done()
        return pending.result()


class Abandoned(Caller):
    """Ends the call or its whole queue, and takes the buffers back without waiting."""

    def _make(self, call: str, *arguments, **options):
        self._calls = self._queue(polled=True)  # Kept, since to drop it would close it.
        pending = getattr(self._calls, call)(*arguments, **options)
        select.select([self._calls.fileno()], [], [], self._moment())
        self._random.choice([self._calls.close, pending.interrupt, pending.close])()
        raise given_up(call)


class Awaited(Caller):
    """Returns as soon as asyncio does, so the caller reuses its buffers at once."""

    def __init__(self, client: poolkv.Client, chance: random.Random):
        super().__init__(client, chance)
        self._calls, self._loop = self._queue(polled=False), asyncio.new_event_loop()

    def restore_stream(self, *arguments, **options):
        """A block at hand is given however late, and a turn of the loop can wait 5 ms for the GIL.

        So a caller that took a thousand late blocks would itself outlast the timeout by seconds.
        """
        deadline, late = time.monotonic() + options["timeout"], 0
        views = self._calls.restore_stream(*arguments, **options)
        try:
            while late < LATE_BLOCKS and (
                view := self._run("restore_stream", lambda: anext(views, None))
            ):
                yield view
                late += time.monotonic() > deadline
        finally:
            self._loop.run_until_complete(views.aclose())

    def restore_into(self, keys: list[str], buffers: list, **options) -> list:
        return [*map(unpack, self._make("restore_copies", keys, **options), buffers)]

    def get_many_into(self, keys: list[str], buffers: list, **options) -> list:
        return [*map(unpack, self._make("get_many_copies", keys, **options), buffers)]

    def commit_many(self, slots: list[poolkv.Slot], **options) -> list:
        """Slots that arrays refer to cannot be awaited, and stay fit for a commit that blocks."""
        try:
            return self._make("commit_many", slots, **options)
        except poolkv.InvalidArgument as error:
            if "still refers to this slot" not in str(error):
                raise
            return self._client.commit_many(slots, **options)

    def _make(self, call: str, *arguments, **options):
        return self._run(call, lambda: getattr(self._calls, call)(*arguments, **options))

    def _run(self, call: str, start):
        async def make():
            return await self._wait(start())

        try:
            return self._loop.run_until_complete(make())
        except (TimeoutError, asyncio.CancelledError):
            raise given_up(call) from None

    async def _wait(self, pending):
        return await pending


class Cancelled(Awaited):
    async def _wait(self, pending):
        ways = [self._once, self._again_and_again, self._out_of_time, self._before_it_starts]
        return await self._random.choice(ways)(pending)

    async def _once(self, pending):
        return await asyncio.wait_for(pending, self._moment())

    async def _again_and_again(self, pending):
        """As an anyio scope does, and so FastAPI when its client hangs up."""
        task = asyncio.ensure_future(pending)
        await asyncio.wait([task], timeout=self._moment())
        while task.cancel():
            await asyncio.sleep(0)
        return task.result()

    async def _out_of_time(self, pending):
        return await asyncio.wait_for(pending, 0)

    async def _before_it_starts(self, pending):
        task = asyncio.ensure_future(pending)
        task.cancel()
        return await task


CALLERS = [Polled, Abandoned, Awaited, Cancelled]
