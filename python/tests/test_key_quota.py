"""A request whose key was refused for its client's quota can be sent again."""

import json

import pytest

import selex


def test_request_is_numbered_again_after_its_key_was_refused(client: selex.Client) -> None:
    operation = {"operation": "get_margin", "portfolio": 0}
    request = client.prepare_request(operation, idempotency_key="refused")
    # A real quota takes 8,640,000 requests.
    for sequence, is_renewed in [(None, False), (5, True)]:
        refused = request._native
        outcome = {"error": "overloaded", "message": "quota", "sequence": sequence}
        with pytest.raises(selex.OverloadedError) as raised:
            request._decode_outcome(json.dumps(outcome))
        assert client.call(raised.value.request) == client.call(request)
        assert (request._native is not refused) == is_renewed
