# Bug 1480: the model's path parted SGLang's prompts with images

**Found by** a tester of the engines, on whole servers.

**How it showed.** Two servers with one model in two folders shared text, and nothing after a picture.

**The cause.** SGLang's name for an image covers the model's configuration, with its path.

**The fix.** With the hierarchical cache, the plugin takes the origin out of that configuration. The weights' name has all that the path stood for.

**The cost.** SGLang's name also has `--revision` and the release of Transformers, which still part pictures.

**The test.** `test_a_picture_hits_whatever_the_models_path`, for SGLang.
