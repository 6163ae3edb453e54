"""A `--worker-extension-cls`, as trainers use to write weights in place."""


class Edits:
    def negate_one_column(self, name: str) -> None:
        model = self.get_model()
        tensors = (*model.named_parameters(), *model.named_buffers())
        next(each for path, each in tensors if path.endswith(name)).data[..., 0].neg_()
