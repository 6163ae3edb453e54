"""A picture that vLLM has cached is asked for by its hash, on the endpoint for tokens."""

import base64
import json
from contextlib import suppress

import pytest
import torch
import transformers
from tokenizers import pre_tokenizers
from vllm_pictures import FLAGS, picture

from engines import PATIENT
from vllm_servers import FORKING, on_poolkv, serving

pytestmark = pytest.mark.timeout(1800)
TEMPLATE = (
    "{% for m in messages %}{% for p in m['content'] %}"
    "{{ p['text'] if p['type'] == 'text' else '<image>' }}{% endfor %}{% endfor %}"
)


def write_llava(folder):
    tokens = [*sorted(pre_tokenizers.ByteLevel.alphabet()), "<|endoftext|>", "<image>"]
    words = transformers.Qwen2Tokenizer(
        {t: n for n, t in enumerate(tokens)}, [], extra_special_tokens={"image_token": "<image>"}
    )
    transformers.LlavaProcessor(
        transformers.CLIPImageProcessor(),
        words,
        patch_size=14,
        vision_feature_select_strategy="default",
        num_additional_image_tokens=1,
        chat_template=TEMPLATE,
    ).save_pretrained(folder)
    sight = transformers.CLIPVisionConfig(
        hidden_size=64,
        intermediate_size=64,
        num_hidden_layers=2,
        num_attention_heads=1,
        patch_size=14,
    )
    text = transformers.LlamaConfig(
        vocab_size=258,
        hidden_size=256,
        intermediate_size=256,
        num_hidden_layers=2,
        num_attention_heads=4,
        architectures=["LlamaForCausalLM"],
    )
    torch.manual_seed(0)
    transformers.LlavaForConditionalGeneration(
        transformers.LlavaConfig(vision_config=sight, text_config=text, image_token_index=257)
    ).save_pretrained(folder)
    return folder


@pytest.mark.parametrize("has_neighbor", [False, True])
def test_a_picture_that_is_given_only_by_its_hash_fails_alone(cluster, tmp_path, has_neighbor):
    flags = [*FLAGS, "--mm-processor-cache-gb", 0, "--enable-scale-out", "--load-format", "dummy"]
    flags += on_poolkv(cluster.owners[0], **PATIENT)
    if has_neighbor:
        other = {"kv_connector": "ExampleConnector", "kv_role": "kv_both"}
        other["kv_connector_extra_config"] = {"shared_storage_path": str(tmp_path / "other")}
        multi = {"kv_connector": "MultiConnector", "kv_role": "kv_both"}
        multi["kv_load_failure_policy"] = "recompute"
        multi["kv_connector_extra_config"] = {"connectors": [json.loads(flags[-1]), other]}
        flags[-1] = json.dumps(multi)
    url = "data:image/png;base64," + base64.b64encode(picture(1)).decode()
    content = [{"type": "image_url", "image_url": {"url": url}}, {"type": "text", "text": "What?"}]
    chat = {
        "model": "model",
        "max_tokens": 4,
        "temperature": 0,
        "messages": [{"role": "user", "content": content}],
    }
    with serving(write_llava(tmp_path), flags, program=FORKING) as (server,):
        body = json.loads(server.call("/v1/chat/completions/render", chat))

        def generate(name):
            with suppress(OSError):
                reply = server.call("/inference/v1/generate", body | {"request_id": name})
                return json.loads(reply)["choices"][0]["token_ids"]

        first = generate("first")
        assert first
        shown = body["features"]
        body["features"] = shown | {"kwargs_data": None, "mm_metadata": None}
        assert generate("second") is None
        body["features"] = shown
        assert generate("third") == first
