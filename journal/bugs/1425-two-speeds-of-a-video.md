# Bug 1425: LMCache took two speeds of a video for one

**Found by** a tester of LMCache and the tier, on whole servers.

**How it showed.** GLM-4V was shown the same frames at two rates. The prompts differed in two tokens, and a second host loaded 512 tokens of the wrong one.

**The cause.** LMCache writes an input's name over its whole range, and so over the frames' times, which that model puts there as text. Our salt had only the name, the offset and the length.

**The fix.** The salt has every token that LMCache overwrites. vLLM's hash of the page in which the last input ends would cover them too, but that page need not be full.

**The test.** `test_the_text_within_a_videos_range_is_in_the_salt`
