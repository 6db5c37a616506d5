"""The grammar of `waybill query --where`."""

import pytest

from harness.events import make_batch


@pytest.mark.parametrize(
    "value", ["lost,dock=7", "lost,weight_kg>=20", "lost AND dock==7", "lost carrier=A"]
)
def test_where_refuses_a_second_condition_after_a_value(shared_cluster, value):
    result = shared_cluster.run_command("query", f"--where=status={value}", expected_exit_code=1)
    assert "write one condition in each --where" in result.stderr


def test_where_refuses_a_second_condition_without_a_value(shared_cluster):
    shared_cluster.run_command("query", "--where=status=lost,dock=", expected_exit_code=1)


@pytest.mark.parametrize("condition", ["dock>05", "status='in_transit'"])
def test_where_matches_or_refuses_quotes_and_leading_zeros(shared_cluster, api, condition):
    [event] = make_batch(1, dock=7)
    api.save_events([event])
    flags = f"--where=shipment_id={event['shipment_id']}", "--consistency=strong", "--csv"
    result = shared_cluster.run_command(
        "query", *flags, "--where", condition, expected_exit_code=None
    )
    assert result.returncode != 0 or event["shipment_id"] in result.stdout


@pytest.mark.parametrize(
    ("value", "operand"),
    [
        ("YQ==", r"Yg\=\=,YQ\=\=,Yw\=\="),
        ("/?a=1&b=2", r"/?a\=1&b\=2"),
        ("t > 5", r"t \> 5"),
        ("b=2", r"a\=1,b\=2"),
        ("a,b=2", r"a\,b\=2"),
    ],
)
def test_where_matches_a_value_with_an_operator(shared_cluster, api, value, operand):
    [event] = make_batch(1, note=value)
    api.save_events([event])
    flags = f"--where=shipment_id={event['shipment_id']}", f"--where=note={operand}"
    result = shared_cluster.run_command("query", *flags, "--consistency=strong", "--csv")
    assert event["shipment_id"] in result.stdout
