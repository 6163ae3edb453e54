"""Every option of LMCache's connector is known to be harmless, or is refused by name."""

import re
from pathlib import Path

import lmcache
import pytest

from poolkv.integrations.lmcache._options import HARMLESS, REFUSED, check_options


@pytest.mark.parametrize("urls", [["tcp://a:1", "tcp://b:1"], "a:1, b:1"])
def test_ranks_on_several_servers_are_refused(urls):
    with pytest.raises(ValueError, match="each other's chunks"):
        check_options({"lmcache.mp.server_urls": urls})


@pytest.mark.parametrize("urls", [["tcp://a:1"], "a:1,", None])
def test_one_server_is_accepted_however_it_is_given(urls):
    check_options({"lmcache.mp.server_urls": urls, "lmcache.mp.lazy_offload": False})


def test_an_unknown_option_is_refused_by_name():
    with pytest.raises(ValueError, match=r"what lmcache\.mp\.novel does"):
        check_options({"lmcache.mp.novel": 1})


def test_every_option_that_lmcache_reads_is_classed():
    folder = Path(lmcache.__file__).parent / "integration/vllm"
    source = "".join(each.read_text() for each in folder.rglob("*.py"))
    defaults = re.search(r"class ExtraConfigDefault.*?\n\n\n", source, re.DOTALL)[0]
    read = re.findall(r'"lmcache\.mp\.([\w.]+)"', source) + re.findall(r"\n {4}(\w+) = ", defaults)
    assert set(read) == {*HARMLESS, *REFUSED}
