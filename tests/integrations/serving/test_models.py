"""For each kind of model, two servers on two owners. The reference is a hit in vLLM's own cache."""

import json
from collections import defaultdict

import pytest
from huggingface_hub import snapshot_download
from random_drafts import write_eagle, write_eagle3, write_predictor
from random_layers import write_llama4, write_mamba, write_qwen3_5, write_qwen3_next
from transformers import AutoTokenizer

from engines import PATIENT
from harness import PATIENCE, read
from random_model import prompt, write_model
from vllm_servers import FORKING, RECORDING, on_poolkv, serving

pytestmark = pytest.mark.timeout(1800)

PRETRAINED = "distilbert/distilgpt2"
BFLOAT16 = ["--dtype", "bfloat16"]  # The CPU build has linear attention in no other type.
BY_PAGES = {"chunk_tokens": 128}  # So that a hit ends where vLLM's own does, as one of states does.


def speculating(method, model=None):
    config = {"method": method, "num_speculative_tokens": 2}
    return ["--speculative-config", json.dumps(config | ({"model": str(model)} if model else {}))]


# What writes the model, what gives the flags from its folder, and poolkv's settings.
KINDS = {
    "mamba": (write_mamba, lambda _: [], {}),
    "qwen3-next": (write_qwen3_next, lambda _: BFLOAT16, {}),
    "qwen3.5": (write_qwen3_5, lambda _: BFLOAT16, {}),
    "llama4": (write_llama4, lambda _: [], BY_PAGES),
    "mtp": (write_predictor, lambda _: speculating("mtp"), BY_PAGES),
    "eagle": (write_model, lambda at: speculating("eagle", write_eagle(at.parent / "d")), BY_PAGES),
    "eagle3": (
        write_model,
        lambda at: speculating("eagle3", write_eagle3(at.parent / "d")),
        BY_PAGES,
    ),
    "draft": (write_model, lambda at: speculating("draft_model", at), BY_PAGES),
    "pipeline": (write_model, lambda _: ["--pipeline-parallel-size", 2], BY_PAGES),
}


@pytest.fixture(scope="module", params=KINDS)
def kind(request):
    return request.param


@pytest.fixture(scope="module")
def servers(kind, cluster, tmp_path_factory):
    write, flags_for, settings = KINDS[kind]
    model = write(tmp_path_factory.mktemp("models") / "model")
    with two_servers(cluster, model, flags_for(model), settings) as started:
        yield started


def two_servers(cluster, model, flags, settings):
    on_each = (on_poolkv(cluster.owners[i], **PATIENT, **settings) for i in (0, 3))
    return serving(model, *(flags + RECORDING + each for each in on_each), program=FORKING)


def save(server, tokens):
    """Gives the server's answer on its own hit, and the keys of each of its shards."""
    assert server.complete(tokens, 1).cached_tokens == 0
    answer = server.complete(tokens, 16)
    server.finish_saves_and_forget()
    keys = defaultdict(list)
    for key, _ in server.take_saved():
        keys[tuple(key.rpartition(b"#")[0].rsplit(b"/", 3)[1:])].append(key)
    return answer, keys


def test_a_hit_from_another_server_is_vllms_own_to_the_bit(kind, servers):
    first, second = servers
    tokens = prompt("shared", 1100)
    reference, _ = save(first, tokens)
    assert reference.cached_tokens >= 768
    assert second.complete(tokens, 16) == reference
    if kind == "draft":
        # A draft's pages cannot change a token. This one is the model, so it never guesses wrong.
        guesses = second.metric("spec_decode_num_draft_tokens_total")
        assert second.metric("spec_decode_num_accepted_tokens_total") == guesses > 0


def test_one_wrong_block_of_any_group_or_stage_would_be_noticed(servers, store):
    first, second = servers
    tokens = prompt("damaged", 1100)
    _, other_keys = save(first, prompt("other", 1100))
    reference, keys = save(first, tokens)
    assert keys
    for shard in keys:
        right = read(store, keys[shard][-1])
        store.put(keys[shard][-1], read(store, other_keys[shard][-1]), timeout=PATIENCE)
        answer = second.complete(tokens, 16)
        assert answer.cached_tokens == reference.cached_tokens
        assert answer.tokens != reference.tokens
        second.finish_saves_and_forget()
        store.put(keys[shard][-1], right, timeout=PATIENCE)
    assert second.complete(tokens, 16) == reference


def test_a_pretrained_model_recalls_what_another_server_has_read(cluster, store):
    model = snapshot_download(PRETRAINED, allow_patterns=["*.json", "*.safetensors"])
    words = AutoTokenizer.from_pretrained(model)

    def story(city):
        filler = "The train went on through fields and forests. " * 15
        return words.encode(f"The traveler was born in {city}. {filler}The traveler was born in")

    with two_servers(cluster, model, ["--max-model-len", 512], BY_PAGES) as (first, second):
        reference, keys = save(first, story("Paris"))
        _, other_keys = save(first, story("Tokyo"))
        assert reference.cached_tokens == 128
        assert words.decode(reference.tokens).startswith(" Paris")
        assert second.complete(story("Paris"), 16) == reference

        second.finish_saves_and_forget()
        for shard in keys:
            store.put(keys[shard][0], read(store, other_keys[shard][0]), timeout=PATIENCE)
        assert words.decode(second.complete(story("Paris"), 16).tokens).startswith(" Tokyo")
