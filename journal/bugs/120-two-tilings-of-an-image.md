# Bug 120: an image got the pages of its other tiling

**Found by** a check of the engines.

**How it showed.** On vLLM 0.32, one H2OVL server was asked about an image. A server on another host was then asked about that image and a second one, and gave wrong tokens. No fault was needed.

**The cause.** H2OVL tiles an image in one way if it is alone, and in another if it is not. DeepSeek-VL2 does so from three images on. Before 0.36, vLLM gives both tilings one name, and a page within the image has only that name
and a run of placeholders in its hash. Unlimited-OCR does so too, but is refused already, since it has no prefix caching.

**The fix.** Before vLLM 0.36, those two models are refused at the start, unless `--limit-mm-per-prompt` allows only one tiling. The message names both ways on.

**What was not enough,** by reading. The plugin could add each input's length to its name as the scheduler takes the request. But by then the engine has fetched the pixels from a cache that has the old name as its key,
and holds whichever tiling came last. Wrong pages would then be saved under a true name. Two tilings may also have one length.

**The test.** `test_a_model_with_two_tilings_of_an_image_is_refused_where_they_have_one_name`. The check's real server is now refused, and starts with a limit of one image.

**What that missed.** A check of the fix got wrong tokens from Nemotron VL, which shrinks a prompt's images until they fit together, also in vLLM 0.36. It is refused on every version unless a prompt may have only one image:
`test_a_model_that_shrinks_an_image_to_fit_beside_others_may_have_only_one`. These models were found by reading vLLM's processors, and a later one may do the same.

**The cost.** On such a vLLM these models cannot use poolkv for prompts with more images.
