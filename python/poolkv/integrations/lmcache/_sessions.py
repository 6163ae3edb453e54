"""Gives each request a session in LMCache's server that no other request has ever had.

The server keeps the hashes of a session's tokens, and uses them again whatever tokens come later.
It knows a session by the request's id, which a client may choose and another engine may have too.
"""

from __future__ import annotations

import uuid
from typing import Any

# Of a request's configuration, which is all that LMCache carries from the scheduler to the workers.
_SESSION = "poolkv.session"


def in_session(request_configs: dict[str, Any] | None, session: str) -> dict[str, Any]:
    return {**(request_configs or {}), _SESSION: session}


def name_sessions_in_keys(adapter: Any) -> None:
    create_key = adapter._create_key

    def create_key_in_session(
        *args: Any, request_id: str, request_configs: dict[str, Any], **kwargs: Any
    ) -> Any:
        configs = dict(request_configs)
        session = configs.pop(_SESSION)
        return create_key(*args, request_id=session, request_configs=configs or None, **kwargs)

    adapter._create_key = create_key_in_session


class Sessions:
    """Those of a scheduler's requests."""

    def __init__(self, adapter: Any) -> None:
        self._by_request: dict[str, str] = {}
        end = adapter.end_session
        adapter.end_session = lambda name: end(self._by_request.pop(name, name))

    def of(self, request_id: str) -> str:
        if request_id not in self._by_request:
            self._by_request[request_id] = f"{request_id}/{uuid.uuid4().hex}"
        return self._by_request[request_id]
