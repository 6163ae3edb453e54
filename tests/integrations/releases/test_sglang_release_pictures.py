"""Whole servers of the SGLang that is first on the path are asked about pictures."""

import hashlib
import io
import json
from contextlib import contextmanager

import pytest
import sglang
import transformers
from PIL import Image
from sglang_servers import on_poolkv, serving
from vllm_pictures import blank, picture, url_of, write_qwen2_5_vl

from engines import PATIENT
from harness import wait_until
from poolkv.integrations.qualify.comparison import NotQualified

pytestmark = pytest.mark.timeout(1800)

TEXT = "<|vision_start|><|image_pad|><|vision_end|>What is this?"
TEXT_TOKENS, CACHED = 256 + 2 + 13, 256
IS_REFUSED = sglang.__version__.startswith("0.")


@pytest.fixture(scope="module")
def models(tmp_path_factory):
    return [write_qwen2_5_vl(tmp_path_factory.mktemp("pictures")) for _ in range(2)]


@pytest.fixture(scope="module")
def servers(cluster, models):
    """On two owners, each with its own copy of the model."""
    flags = [
        [*on_poolkv(cluster.owners[owner], **PATIENT), "--model-path", str(model)]
        for owner, model in zip((0, 3), models, strict=True)
    ]
    with serving(models[0], *flags, has_tokenizer=True) as started:
        yield started


def ask(server, png, **more):
    """Gives the cached tokens and the answer, once its pages are saved."""
    answer = generate(server, text=TEXT, image_data=url_of(png), **more)
    flush(server)
    return answer


def generate(server, **body):
    sampling = {"temperature": 0, "max_new_tokens": 8, "ignore_eos": True}
    reply = json.loads(server.call("/generate", body | {"sampling_params": sampling}))
    return reply["meta_info"]["cached_tokens"], reply["output_ids"]


def flush(server):
    wait_until(lambda: server.accepts("/flush_cache", {}), "no backup is under way")


@contextmanager
def session_of(server):
    name = json.loads(server.call("/open_session", {"capacity_of_str_len": 10000}))
    yield {"id": name}
    server.call("/close_session", {"session_id": name})
    flush(server)


@pytest.mark.skipif(not IS_REFUSED, reason="this release names a picture by all of it")
def test_a_model_with_images_is_refused(cluster, models, capsys):
    pooled = on_poolkv(cluster.owners[0])
    with pytest.raises(NotQualified, match="ended"), serving(models[0], pooled, has_tokenizer=True):
        pass
    assert "before 1.0, SGLang lets a client name an image" in capsys.readouterr().err


@pytest.mark.skipif(IS_REFUSED, reason="poolkv refuses this release's pictures")
class TestSharing:
    def test_a_picture_hits_whatever_the_models_path(self, servers):
        first, second = servers
        _, computed = ask(first, picture(1))
        assert ask(second, picture(1)) == (CACHED, computed)

    def test_a_clients_hash_replaces_no_other_picture(self, servers, models):
        (first, second), known = servers, picture(2)
        processor = transformers.AutoImageProcessor.from_pretrained(models[0])
        pixels = processor(Image.open(io.BytesIO(known)), return_tensors="np")["pixel_values"]
        name = hashlib.sha256(pixels.tobytes()).hexdigest()[:16]
        ask(first, picture(3), mm_hashes=[name])
        assert ask(second, known)[0] == ask(second, picture(4), mm_hashes=[name])[0] == 0

    def test_two_shapes_of_equal_pixels_share_no_page(self, servers):
        first, second = servers
        ask(first, blank(392, 504))
        assert ask(second, blank(504, 392))[0] == 0
        assert ask(second, blank(392, 504))[0] == CACHED

    def test_a_session_that_cuts_off_a_picture_spoils_no_other(self, servers):
        """SGLang gives the text that follows the positions of that picture."""
        first, second = servers
        images, question = [url_of(picture(6)), url_of(picture(7))], "And what else? " * 16
        with session_of(first) as session:
            generate(first, text=TEXT * 2, image_data=images, session_params=session, rid="both")
            branch = session | {"rid": "both", "offset": TEXT_TOKENS}
            generate(first, text=question, session_params=branch)

        def in_new_session(server, **more):
            with session_of(server) as own:
                body = {"text": TEXT + question, "image_data": images[0], "session_params": own}
                return generate(server, **body, **more)

        _, reference = in_new_session(second, cache_salt="own")
        assert in_new_session(second) == (0, reference)
        assert in_new_session(first) == (448, reference)

    def test_a_sessions_turn_hits_the_one_before(self, servers):
        server = servers[0]
        with session_of(server) as session:
            body = {"text": TEXT, "image_data": url_of(picture(8)), "rid": "earlier"}
            generate(server, **body, session_params=session)
            later = session | {"rid": "earlier"}
            assert generate(server, text="Go on.", session_params=later)[0] == CACHED

    def test_a_picture_that_was_seen_is_encoded_again_after_an_update(self, servers, tmp_path):
        first, second = servers
        _, before = ask(first, picture(5))
        update = {"model_path": str(write_qwen2_5_vl(tmp_path, seed=1))}
        for server in servers:
            server.call("/update_weights_from_disk", update)
        _, reference = ask(second, picture(5), cache_salt="own")
        assert ask(first, picture(5)) == (0, reference) and reference != before
        assert ask(second, picture(5)) == (CACHED, reference)
