"""In a MultiConnector, beside vLLM's NixlConnector, which moves prefills to a decoder."""

import json
from contextlib import ExitStack, closing

import pytest

from engines import PATIENT, documented_config
from harness import free_port
from random_model import prompt, write_model
from vllm_servers import Server

pytestmark = pytest.mark.timeout(1800)


def beside_nixl(owner, role, is_first):
    config = documented_config("vllm-models", owner.socket, **PATIENT)
    connectors = config["kv_connector_extra_config"]["connectors"]
    connectors[0] |= {"kv_role": role, "kv_buffer_device": "cpu"}
    # NIXL compares the models' paths. In a fleet they are the same, whatever is in them.
    connectors[0]["kv_connector_extra_config"] = {"enforce_handshake_compat": False}
    if is_first:
        connectors.reverse()
    return ["--kv-transfer-config", json.dumps(config)]


@pytest.fixture(scope="module")
def servers(cluster, tmp_path_factory):
    model = write_model(tmp_path_factory.mktemp("model"))
    prefiller = beside_nixl(cluster.owners[0], "kv_producer", is_first=False)
    decoder = beside_nixl(cluster.owners[3], "kv_consumer", is_first=True)
    other_model = write_model(tmp_path_factory.mktemp("other model"), seed=2)
    each = [(model, []), (model, prefiller), (model, decoder), (other_model, prefiller)]
    with ExitStack() as stack, pytest.MonkeyPatch.context() as patch:
        patch.setenv("UCX_NET_DEVICES", "lo")
        patch.setenv("VLLM_NIXL_SIDE_CHANNEL_HOST", "127.0.0.1")
        started = []
        for weights, flags in each:
            patch.setenv("VLLM_NIXL_SIDE_CHANNEL_PORT", str(free_port()))
            started.append(stack.enter_context(closing(Server(weights, *flags))))
        for server in started:
            server.wait_until_ready()
        yield started


def prefill_on(prefiller, tokens):
    body = {"model": "model", "prompt": tokens, "max_tokens": 1}
    body["kv_transfer_params"] = {"do_remote_decode": True}
    return json.loads(prefiller.call("/v1/completions", body))


def test_a_prefiller_hits_what_its_decoder_generated_and_hands_it_on(servers):
    plain, prefiller, decoder, _ = servers

    def ask(tokens, max_tokens):
        """As a proxy does. Gives how many tokens the prefiller found cached, and the reply."""
        prefill = prefill_on(prefiller, tokens)
        transfers = decoder.metric("nixl_xfer_time_seconds_count")
        answer = decoder.complete(
            tokens, max_tokens, kv_transfer_params=prefill["kv_transfer_params"]
        )
        answer.check_against(plain.complete(tokens, max_tokens))
        for server in (prefiller, decoder):
            server.finish_saves_and_forget()
        assert decoder.metric("nixl_xfer_time_seconds_count") == transfers + 1
        return (prefill["usage"]["prompt_tokens_details"] or {}).get("cached_tokens", 0), answer

    question = prompt("conversation", 500)
    cached_tokens, answer = ask(question, 20)
    assert cached_tokens == 0
    assert ask(question + answer.tokens + prompt("next turn", 30), 8)[0] == 512


def test_what_a_prefiller_with_other_weights_sends_does_not_spread(servers):
    plain, prefiller, decoder, other_prefiller = servers
    tokens = prompt("during an update", 600)
    reference = plain.complete(tokens)
    params = prefill_on(other_prefiller, tokens)["kv_transfer_params"]
    assert decoder.complete(tokens, kv_transfer_params=params).tokens != reference.tokens
    decoder.finish_saves_and_forget()
    prefiller.complete(tokens).check_against(reference)
