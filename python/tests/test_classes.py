"""A sample of the classes in docs/reference/classes.md, each of which is unlike the families that other tests train."""

import pytest
from class_table import STOCK, read_rows, try_family
from families import MODELS
from tiny_classes import families, tiny

from trimtab.torch import UnsupportedModel
from trimtab.torch._model import Model


@pytest.mark.parametrize(
    "family, loader", [("Ergo", STOCK), ("Ernie4_5_Moe", STOCK), ("Jamba", STOCK), ("Gemma4", STOCK)]
)
def test_a_class_matches_plain_pytorch_on_any_hosts_and_exports(family, loader, tmp_path):
    assert try_family(family, tmp_path)[1] == loader


def test_the_table_has_every_class_and_says_why_each_refused_one_is():
    table = {family: trains for family, (trains, _) in read_rows().items()}
    assert list(table) == families()
    for family in (family for family, outcome in table.items() if outcome.startswith("Refused")):
        with pytest.raises(UnsupportedModel) as refusal:
            Model(MODELS / "stock", 256, tiny(family), seed=1)
        assert table[family].removeprefix("Refused: ").rstrip(".") in str(refusal.value)
