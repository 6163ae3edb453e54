"""Real servers are asked about pictures. Each has its own copy of the model, in its own folder."""

import base64
import io
import json
from contextlib import ExitStack, closing, suppress
from urllib.error import HTTPError

import pytest
import torch
from PIL import Image
from vllm.entrypoints.scale_out.token_in_token_out import mm_serde
from vllm.multimodal.hasher import MultiModalHasher
from vllm.multimodal.media import MediaWithBytes
from vllm_pictures import FLAGS, blank, chat, chat_about, picture, write_qwen2_5_vl

from engines import PATIENT
from vllm_servers import FORKING, Server, on_poolkv

pytestmark = pytest.mark.timeout(1800)


@pytest.fixture(scope="module")
def servers(cluster, tmp_path_factory):
    def start(owner):
        model = write_qwen2_5_vl(tmp_path_factory.mktemp("pictures"))
        flags = [
            *FLAGS,
            "--trust-request-mm-kwargs",
            "--enable-scale-out",
            *on_poolkv(owner, **PATIENT),
        ]
        return Server(model, *flags, program=FORKING)

    with ExitStack() as stack:
        started = [stack.enter_context(closing(start(cluster.owners[each]))) for each in (0, 3)]
        for server in started:
            server.wait_until_ready()
        yield started


def vllms_name_of(png, server):
    path = json.loads(server.call("/v1/models"))["data"][0]["root"]
    image = MediaWithBytes(Image.open(io.BytesIO(png)), png)
    return MultiModalHasher.hash_kwargs("blake3", model_id=path, image=image)


def test_a_uuid_that_is_another_pictures_digest_does_not_replace_that_picture(servers):
    (first, second), known = servers, picture(1)
    other = chat(first, picture(2), vllms_name_of(known, second))
    first.finish_saves_and_forget()
    assert (
        chat(second, known).tokens == chat(second, known, cache_salt="own").tokens != other.tokens
    )


def test_a_uuid_may_stand_for_another_picture_on_another_server(servers):
    first, second = servers
    chat(first, picture(3), "reused")
    first.finish_saves_and_forget()
    assert chat(second, picture(4), "reused").cached_tokens == 0


def test_a_picture_hits_whatever_the_models_path(servers):
    first, second = servers
    computed = chat(first, picture(5))
    first.finish_saves_and_forget()
    loaded = chat(second, picture(5))
    assert loaded.cached_tokens == 256 and loaded.tokens == computed.tokens


def test_two_shapes_of_equal_pixels_share_no_page(servers):
    first, second = servers
    chat(first, blank(392, 504))
    first.finish_saves_and_forget()
    assert chat(second, blank(504, 392)).cached_tokens == 0
    assert chat(second, blank(392, 504)).cached_tokens == 256


def rendered(server, body):
    """For the endpoint that takes tokens, and tensors of the client's own."""
    return json.loads(server.call("/v1/chat/completions/render", body))


def test_a_picture_that_is_given_too_few_tokens_spoils_no_other_request(servers):
    (first, second), text = servers, "Is all of it there? " * 10
    body = rendered(first, chat_about(picture(8), text=text))
    (place,) = body["features"]["mm_placeholders"]["image"]
    body["token_ids"] = [0] * 120 + body["token_ids"]  # So that both ranges end in one page.
    place["offset"] += 120

    def generate(server, length):
        place.update(length=length, is_embed=None)
        server.call("/inference/v1/generate", body)
        server.finish_saves_and_forget()
        return server.metric("external_prefix_cache_hits_total")

    hits = second.metric("external_prefix_cache_hits_total")
    with suppress(HTTPError):  # From 0.36 on, vLLM checks it for this model.
        generate(first, 156)
    assert generate(second, 256) == hits
    assert generate(second, 256) > hits


def test_a_videos_frames_are_named_as_they_were_decoded(servers):
    """vLLM 0.32 leaves the options for images out of its name for such a video."""
    Image.new("RGBA", (448, 448)).save(clear := io.BytesIO(), "PNG")
    url = "data:video/jpeg;base64," + ",".join([base64.b64encode(clear.getvalue()).decode()] * 2)
    content = [{"type": "video_url", "video_url": {"url": url}}]

    def cached_tokens(server, background):
        body = {"model": "model", "messages": [{"role": "user", "content": content}]}
        body["media_io_kwargs"] = {"image": {"rgba_background_color": background}}
        reply = json.loads(server.call("/v1/chat/completions", body | {"max_tokens": 1}))
        server.finish_saves_and_forget()
        return (reply["usage"]["prompt_tokens_details"] or {}).get("cached_tokens", 0)

    first, second = servers
    assert cached_tokens(first, [255, 0, 0]) == cached_tokens(second, [0, 0, 255]) == 0
    assert cached_tokens(first, [255, 0, 0]) == 256


def test_a_picture_of_which_only_the_size_is_sent_fails_alone(servers):
    """vLLM takes these from any client once it has a connector, and 0.32 would try to encode it."""
    server = servers[1]
    before = chat(server, picture(7), "seen")
    torch.save(torch.tensor([1, 32, 32]), grid := io.BytesIO())
    size = {"image_grid_thw": base64.b64encode(grid.getvalue()).decode()}
    for name in ("seen", "unseen"):
        content = [{"type": "image_embeds", "image_embeds": size, "uuid": name}]
        body = {"model": "model", "messages": [{"role": "user", "content": content}]}
        with pytest.raises(HTTPError):
            server.call("/v1/chat/completions", body)
    assert chat(server, picture(7)).tokens == before.tokens


def test_a_picture_that_was_seen_is_encoded_again_after_a_reload(servers, tmp_path):
    """Bug 427. It leaves the servers with equal weights."""
    first, second = servers
    chat(first, picture(6))
    reload = {"weights_path": str(write_qwen2_5_vl(tmp_path, seed=1))}
    for server in servers:
        server.call("/collective_rpc", {"method": "reload_weights", "kwargs": reload})
    assert chat(first, picture(6)).tokens == chat(second, picture(6), cache_salt="own").tokens


def test_rows_that_a_client_moves_between_its_pictures_spoil_no_other_picture(servers):
    """It comes last, since vLLM may end at such a picture, with or without poolkv."""
    first, second = servers
    body = rendered(first, chat_about(picture(9), picture(10), picture(11)))
    items = body["features"]["kwargs_data"]["image"]
    for index, rows in ((0, 1536), (2, 512)):  # Each should have 1024.
        item = mm_serde.decode_mm_kwargs_item(items[index])
        item["pixel_values"].data = item["pixel_values"].data.repeat(2, 1)[:rows]
        items[index] = mm_serde.encode_mm_kwargs_item(item)
    with suppress(OSError):
        first.call("/inference/v1/generate", body)
        chat(first, picture(10))
        first.finish_saves_and_forget()
    assert chat(second, picture(10)).tokens == chat(second, picture(10), cache_salt="own").tokens
