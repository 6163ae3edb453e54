# Bug 98: a video and its sound were not both in the keys

**Found by** a check of the connectors.

**How it showed.** With Qwen2.5-Omni and `use_audio_in_video`, a server on another host gave wrong tokens for a video that it had been given with another sound. Through LMCache it was the other way round:
two silent videos shared their chunks. No fault was needed.

**The cause.** The two inputs have the same range of tokens. vLLM's hash takes inputs to lie one after another, and names only the first in each page before the range's last. LMCache writes each input's name over its
range, so only the second remains. It also names an input by as little as 31 bits, in a chunk that ends one token into it.

**The fix.** At first the plugin showed vLLM's hash overlapping inputs as one, which was named for them all. That was [not enough](123-a-clip-split-by-a-step.md), and such a request now shares no page.
LMCache's salt covers the name and the place of every input.

**The tests.** serving/test_clips.py, on real engines, and `test_a_video_with_its_sound_shares_no_page`, for the connector and the tier. Each fails without the fix.

**The cost.** Through LMCache, two prompts share nothing unless they have the same images, videos and sounds, not even the text before those. All of LMCache's keys have changed.
