# Bug 123: a clip that a step split was computed wrongly, and saved

**Found by** a check of the engines, which tried to break the fix of [bug 98](98-a-video-and-its-sound.md).

**How it showed.** A busy Qwen2.5-Omni server was shown videos with their sounds. An idle server on another host then gave wrong tokens for half of those clips. No fault was needed.

**The cause.** vLLM tells from one step's tokens alone whether a video and its sound alternate. If a step has only some sound and then some video, it lays the embeddings down in the other order. Other requests decide where a step
begins, so no hash of the request can name such pages.

**The fix.** A request whose inputs overlap gets a salt that no other has, as a streaming session does. The code that named such inputs together is gone. vLLM's own answer to that request may still be wrong, as it is without poolkv.

**The tests.** `test_a_video_with_its_sound_shares_no_page`, for the connector and the tier, and serving/test_clips.py. Both used to require a hit for the same clip, and now forbid it.

**The cost.** Such a request gets no hit, even from vLLM's own cache or for the text before the clip, and leaves none.
