"""A `--worker-extension-cls` that notes how many pages a step says that all its requests share."""


class Prefixes:
    def watch_prefixes(self) -> None:
        execute, self._longest_prefix = self.model_runner.execute_model, 0

        def watch(step, *args, **kwargs):
            counts = getattr(step, "num_common_prefix_blocks", ())
            self._longest_prefix = max([self._longest_prefix, *counts])
            return execute(step, *args, **kwargs)

        self.model_runner.execute_model = watch

    def longest_common_prefix(self) -> str:
        del self.model_runner.execute_model
        return str(self._longest_prefix)
