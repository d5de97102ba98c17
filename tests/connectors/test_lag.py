from types import SimpleNamespace

from graphtide.connectors.kafka.consumer import KafkaSource


def test_only_the_cluster_can_say_that_a_partition_has_no_lag() -> None:
    source = SimpleNamespace(
        _opening={("orders", 0): 3, ("orders", 1): 1},
        _partitions={("orders", 2): SimpleNamespace(stream=SimpleNamespace(applied=(3, 0)))},
        _topics=SimpleNamespace(ends=lambda keys: dict.fromkeys(keys, 3)),
    )
    assert KafkaSource.lag(source) == {"orders[1]": 2, "orders[2]": 0}
