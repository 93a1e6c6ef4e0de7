"""A network that loses, delays, duplicates and reorders messages, with one-way partitions."""

import asyncio
import functools

import msgspec

from tenantshift.protocol.errors import (
    OutcomeUnknownError,
    TenantshiftError,
    UnreachableError,
    build_error,
)
from tenantshift.protocol.network import get_reply_decoder
from tests.simulation.loop import current_process

MIN_LATENCY_SECONDS = 0.0002
MAX_DELAY_SECONDS = 10.0


class VirtualNetwork:
    """Implements `Network` for every process. Messages are really encoded and decoded."""

    def __init__(self, loop, random, unrepeatable_requests=()):
        """`unrepeatable_requests` are not idempotent, and TCP never duplicates them."""
        self._loop = loop
        self._random = random
        self._unrepeatable_requests = unrepeatable_requests
        self._listeners = {}  # address -> (process, dispatcher)
        self._open_calls = {}  # future -> receiving process
        self.blocked_links = set()  # (sender name, receiver name)
        self.prints_messages = False
        self.observe_reply = lambda process, request, outcome: None
        self.latency_seconds = 0.001
        self.loss_probability = 0.0
        self.delay_probability = 0.0
        self.duplication_probability = 0.0
        self.last_delivery_time = 0.0  # of the messages sent so far

    def listen(self, address, process, dispatcher):
        self._listeners[address] = (process, dispatcher)

    def reset_connections(self, process):
        for future, receiver in list(self._open_calls.items()):
            if receiver is process:
                self._fail_call(future, OutcomeUnknownError("connection closed"))

    def call(self, address, request, timeout_seconds):
        sender = current_process.get()
        future = self._loop.create_future()
        receiver, dispatcher = self._listeners.get(address, (None, None))
        if receiver is None or not receiver.is_alive:
            error = UnreachableError(f"cannot connect to {address}")
            self._loop.call_later(self.latency_seconds, self._fail_call, future, error)
            return future
        self._open_calls[future] = receiver
        timer = self._loop.call_later(timeout_seconds, self._time_out_call, future, address)
        send_reply = functools.partial(self._send_reply, sender, receiver, request, future, timer)
        arguments = (dispatcher, type(request).__name__, msgspec.msgpack.encode(request))
        self._transmit(sender, receiver, self._dispatch, *arguments, send_reply)
        if (
            self.duplication_probability
            and self._random.random() < self.duplication_probability
            and not isinstance(request, self._unrepeatable_requests)
        ):
            delay = self._random.random() ** 3 * MAX_DELAY_SECONDS
            self.last_delivery_time = max(self.last_delivery_time, self._loop.time() + delay)
            self._loop.call_later(delay, self._send_duplicate, sender, address, *arguments[1:])
        return future

    def _send_duplicate(self, sender, address, method_name, body):
        receiver, dispatcher = self._listeners[address]
        self._transmit(sender, receiver, self._dispatch, dispatcher, method_name, body, None)

    def _transmit(self, sender, receiver, callback, *arguments):
        random = self._random.random
        if (sender.name, receiver.name) in self.blocked_links or random() < self.loss_probability:
            return
        delay = MIN_LATENCY_SECONDS + random() * self.latency_seconds
        if random() < self.delay_probability:
            delay += random() ** 3 * MAX_DELAY_SECONDS
        self.last_delivery_time = max(self.last_delivery_time, self._loop.time() + delay)
        self._loop.call_later(delay, callback, *arguments, context=receiver.context)

    def _dispatch(self, dispatcher, method_name, body, send_reply):
        def finish_request(outcome):
            if isinstance(outcome, Exception) and not isinstance(outcome, TenantshiftError):
                self._loop.failures.append(outcome)
            elif send_reply:
                send_reply(outcome)

        def finish_handler(handler):
            if handler.cancelled():
                finish_request(OutcomeUnknownError("the handler was cancelled"))
            else:
                finish_request(handler.exception() or handler.result())

        try:
            result = dispatcher.dispatch(method_name, body)
        except Exception as error:
            finish_request(error)
        else:
            asyncio.ensure_future(result).add_done_callback(finish_handler)

    def _send_reply(self, caller, receiver, request, future, timer, outcome):
        self.observe_reply(receiver, request, outcome)
        if self.prints_messages:
            print(
                f"{self._loop.time():.4f} {caller.name} > {receiver.name} {request} = {outcome!r}"
            )
        if isinstance(outcome, TenantshiftError):
            outcome = build_error(outcome.wire_code, str(outcome))
        else:
            outcome = get_reply_decoder(type(request)).decode(msgspec.msgpack.encode(outcome))
        self._transmit(receiver, caller, self._complete_call, future, timer, outcome)

    def _complete_call(self, future, timer, outcome):
        timer.cancel()
        if isinstance(outcome, TenantshiftError):
            self._fail_call(future, outcome)
        elif self._open_calls.pop(future, None) and not future.done():
            future.set_result(outcome)

    def _time_out_call(self, future, address):
        self._fail_call(future, OutcomeUnknownError(f"request to {address} timed out"))

    def _fail_call(self, future, error):
        self._open_calls.pop(future, None)
        if not future.done():
            future.set_exception(error)
