"""How queries match names and values."""

import decimal
import json
import uuid

import pytest

from harness.api import retry_request
from harness.events import format_time, make_shipment_id


class CustomerEvents:
    """Saves and queries events with a customer_id of their own."""

    def __init__(self, api):
        self.api = api
        self.customer_id = f"C{uuid.uuid4().hex}"

    def save_fields(self, *field_sets):
        base = {"event_time": format_time(0), "customer_id": self.customer_id}
        self.api.save_events(
            [base | {"shipment_id": make_shipment_id()} | fields for fields in field_sets]
        )

    def save_csv_column(self, name, *cells):
        lines = [f"Shipment ID,Event Time,Customer ID,{name}"]
        lines += [
            f"{make_shipment_id()},{format_time(0)},{self.customer_id},{cell}" for cell in cells
        ]
        self.api.post_body("\n".join(lines).encode(), "text/csv").parse_json()

    def send_query(self, where=None, **members):
        members["where"] = {"customer_id": self.customer_id} | (where or {})
        return self.api.run_query("/v1/query", members, consistency="strong")

    def get_rows(self, **members):
        response = self.send_query(**members)
        response.parse_json()
        rows = json.loads(response.body, parse_float=decimal.Decimal)["rows"]
        return [list(row.values()) for row in rows]

    def count_matches(self, where):
        count = len(self.send_query(where).parse_json()["events"])
        assert self.get_rows(where=where, aggregates=["count"]) == [[count]]
        return count


@pytest.fixture
def events(api):
    return CustomerEvents(api)


def test_numeric_strings_count_as_numbers(events):
    events.save_csv_column("pieces", "9", "10.0")
    events.save_fields({"pieces": 20})
    aggregates = ["sum:pieces", "avg:pieces", "min:pieces", "max:pieces"]
    assert events.get_rows(aggregates=aggregates) == [[39, 13, 9, 20]]

    events.save_fields({"pieces": "-"}, {"pieces": "\u0001"})
    assert events.get_rows(aggregates=["sum:pieces", "count:pieces"]) == [[39, 5]]

    events.save_fields(*({"pieces": text} for text in ("007", " 8", "#8", "8.", "0x8")))
    assert events.get_rows(aggregates=["count:pieces"]) == [[10]]
    assert events.count_matches({"pieces": {"gte": 5}}) == 4
    assert events.count_matches({"pieces": [7, 8, 10, 20]}) == 2
    assert events.count_matches({"pieces": ["007", "20"]}) == 1
    assert events.count_matches({"pieces": {"gte": "8"}}) == 2


def test_zero_padded_number_does_not_silently_leave_a_range(events):
    events.save_csv_column("dock", "08", "11", "12")
    assert events.count_matches({"dock": {"lt": 12}}) == 2
    assert events.get_rows(aggregates=["min:dock", "max:dock"]) == [["08", 12]]


def test_times_in_an_extra_field_compare_as_instants(events):
    early, late = "2027-01-10T01:00:00+08:00", "2027-01-09T15:00:00-08:00"
    events.save_fields({"eta": early}, {"eta": [late]})
    assert events.get_rows(aggregates=["min:eta", "max:eta[]"]) == [[early, late]]
    events.save_fields({"eta": "unknown"})
    [event] = events.send_query({"eta": {"lt": "2027-01-09T18:00:00Z"}}).parse_json()["events"]
    assert event["eta"] == early
    assert events.count_matches({"eta": {"gt": "2027-01-09T17:00:00Z"}}) == 1
    assert events.count_matches({"eta": {"gte": "2027-01-09 18:00:00.0+01"}}) == 2
    assert events.count_matches({"eta": {"gte": "2027-01-09", "lt": "2027-01-11"}}) == 2


def test_time_without_an_offset_is_refused_where_the_offset_decides(events):
    events.save_fields({"eta": "2027-01-10T01:00:00+08:00"})
    where = {"eta": {"lt": "2027-01-10"}}
    assert "UTC offset" in events.send_query(where).parse_error(400)["message"]
    for zone_name, expected_count in ("UTC", 1), ("Asia/Tokyo", 0):
        rows = events.get_rows(where=where, timezone=zone_name, aggregates=["count"])
        assert rows == [[expected_count]]

    events.save_fields({"eta": "2027-02-01 10:00:00"})
    assert events.count_matches({"eta": {"gt": "2027-01-20T00:00:00Z"}}) == 1
    response = events.send_query({"eta": {"gt": "2027-02-01T11:00:00Z"}})
    assert "2027-02-01 10:00:00" in response.parse_error(400)["message"]
    assert "UTC offset" in events.send_query(aggregates=["max:eta"]).parse_error(400)["message"]


@pytest.mark.parametrize(
    ("early", "bound", "late"),
    [
        ("2026-03-05T13:18+09:00", "2026-03-05T08:00+00:00", "2026-03-05T07:18-05:00"),
        ("2026-03-05 13:18:00 +0900", "2026-03-05 08:00 UTC", "2026-03-05 07:18:00,5 -0500"),
        ("2026-03-05 09:00:15", "2026-03-05T10:00", "2026-03-05 13:18"),
    ],
)
def test_each_spelling_of_event_time_compares_as_a_time(events, early, bound, late):
    events.save_fields({"eta": early}, {"eta": late})
    assert events.get_rows(aggregates=["min:eta", "max:eta"]) == [[early, late]]
    [event] = events.send_query({"eta": {"gt": bound}}).parse_json()["events"]
    assert event["eta"] == late


@pytest.mark.parametrize("times", [("1:18 pm", "9:00 am"), ("08:00-12:00", "09:00-10:00")])
def test_time_in_an_unknown_spelling_is_compared_only_by_its_date(events, times):
    events.save_fields(*({"eta": f"2026-03-05 {text}"} for text in times))
    assert events.count_matches({"eta": {"gte": "2026-03-05", "lt": "2026-03-06"}}) == 2
    for members in {"where": {"eta": {"gt": "2026-03-05 11:00 am"}}}, {"aggregates": ["max:eta"]}:
        assert "unknown spelling" in events.send_query(**members).parse_error(400)["message"]


@pytest.mark.parametrize(
    "where",
    [
        {"day": {"ne": "2026-03-05"}},
        {"$.zip": ["1", None]},
        {"zip ": {"ne": "1"}},
        {"items": {"match": {"$.sku": "a"}}},
        {"items": {"match": {"tags[-1]": {"ne": "a"}}}},
        {"items": {"ne": {"match": {"$.sku": "a"}}}},
        {"EVENT_TIME": {"ne": "2026-03-05T10:00:00"}},
        {"EVENT_TIME": [format_time(0), "morning"]},
    ],
    ids=json.dumps,
)
def test_invalid_name_or_time_is_refused_whatever_matches(events, where):
    events.save_fields({"zip": "1", "items": [{"sku": "a", "tags": ["a"]}]})
    for members in {}, {"aggregates": ["count"]}:
        events.send_query(where, **members).parse_error(400)
    events.send_query(source="latest", latest_where=where).parse_error(400)


def test_negated_name_is_accepted_if_an_event_beyond_the_page_has_it(events):
    later = {"event_time": format_time(86_400), "day": "x", "items": [{"$.sku": "a"}]}
    events.save_fields({}, later)
    for where in {"day": {"ne": "x"}}, {"items": {"ne": {"match": {"$.sku": "a"}}}}:
        assert events.count_matches(where) == 1
    assert events.count_matches({"Event_Time": {"ne": {"gte": format_time(86_400)[:10]}}}) == 1


def test_misspelled_member_of_a_match_gets_a_warning(events):
    events.save_fields({"items": [{"sku": "a"}]})
    response = events.send_query({"items": {"match": {"skuu": "a"}}}).parse_json()
    assert any('"items.skuu"' in warning for warning in response["warnings"])


def test_sums_and_comparisons_keep_every_digit(events):
    large = 2**53 + 1
    events.save_fields({"price": 19.99, "serial": str(large)}, {"price": 4.99, "serial": 2})
    assert events.get_rows(
        aggregates=["sum:price", "avg:price", "sum:serial", "avg:serial", "max:serial"]
    ) == [list(map(decimal.Decimal, ["24.98", "12.49", large + 2, "4503599627370497.5", large]))]
    assert events.count_matches({"serial": {"gt": large - 1}}) == 1
    assert events.count_matches({"serial": large - 1}) == 0
    events.save_fields({"price": "1e400"})
    assert "range" in events.send_query(aggregates=["sum:price"]).parse_error(413)["message"]


def test_paths_and_elements_match(events):
    events.save_fields(
        {"recipient": {"zip": "10115"}, "tags": ["fragile", "cold"], "sizes": [1, 9]},
        {"recipient": {"zip": "x"}, "recipient.zip": "10115", "tags": "cold"},
        {"recipient": {"zip": None}, "items": [{"price": 0.1}, {"price": "0.2"}, {}]},
    )
    assert events.count_matches({"recipient.zip": "10115"}) == 2
    assert events.count_matches({"recipient.zip": None}) == 1
    assert events.count_matches({"tags": "cold"}) == 2
    assert events.count_matches({"tags": [["fragile", "cold"]]}) == 1
    assert events.count_matches({"tags[0]": "fragile"}) == 1
    assert events.count_matches({"sizes": {"gt": 5}}) == 1
    assert events.count_matches({"sizes": {"gt": 2, "lt": 8}}) == 0
    assert events.count_matches({"items.price": 0.2}) == 1
    assert events.get_rows(group_by=["recipient.zip"]) == [[None, 1], ["10115", 2]]
    assert events.get_rows(aggregates=["sum:items.price", "count:items.price", "max:sizes[]"]) == [
        [decimal.Decimal("0.3"), 1, 9]
    ]


def test_a_missing_name_matches_in_any_letter_case(events):
    events.save_csv_column("ServiceLevel", "express")
    events.save_fields({"status": "lost", "weight_kg": 1e-5}, {"status": "lost", "Status": "own"})
    assert events.count_matches({"ServiceLevel": "express"}) == 1
    assert events.count_matches({"Status": "lost"}) == 1
    assert events.count_matches({"STATUS": "lost"}) == 2
    assert events.count_matches({"Weight_KG": 1e-5}) == 1
    assert events.count_matches({"Event_Time": "2026-03-05 01:00:00+01:00"}) == 3
    assert events.get_rows(group_by=["Status"]) == [[None, 1], ["lost", 1], ["own", 1]]


def test_a_missing_known_field_matches_an_extra_field_in_another_case(events):
    events.save_fields(
        {"status": 'a"b', "weight_kg": 1},
        {"Status": 'a"b', "Weight_KG": "2.5"},
        {"status": "lost", "STATUS": 'a"b'},
        {"note": "status"},
    )
    assert events.count_matches({"status": 'a"b'}) == 2
    assert events.count_matches({"weight_kg": {"gt": 2}}) == 1
    assert events.get_rows(group_by=["status"], aggregates=["sum:weight_kg"]) == [
        [None, None],
        ['a"b', 3.5],
        ["lost", None],
    ]


@pytest.mark.parametrize(
    ("unit", "expected_rows"),
    [
        ("week", [["2025-12-29", "+01", 2], ["2026-03-23", "+01", 1], ["2026-03-30", "+02", 1]]),
        ("month", [["2025-12-01", "+01", 1], ["2026-01-01", "+01", 1], ["2026-03-01", "+01", 2]]),
        ("year", [["2025-01-01", "+01", 1], ["2026-01-01", "+01", 3]]),
    ],
)
def test_calendar_buckets_follow_the_time_zone(events, unit, expected_rows):
    times = ["2025-12-31T22:59", "2025-12-31T23:00", "2026-03-29T21:59", "2026-03-29T22:00"]
    events.save_fields(*({"event_time": f"{time}:00Z"} for time in times))
    assert events.get_rows(group_by=[unit], timezone="Europe/Berlin") == [
        [f"{date}T00:00:00.000000{offset}:00", count] for date, offset, count in expected_rows
    ]


def test_a_bucket_outside_group_by_is_refused_unless_it_is_an_extra_field(events):
    events.save_fields({"week": 7})
    for members in (
        {"where": {"day": "2026-03-05"}},
        {"where": {"hour": {"gte": 0}}, "aggregates": ["count"]},
        {"where": {"year": 2026}, "group_by": ["status"]},
        {"aggregates": ["max:month"]},
    ):
        assert '"from" and "to"' in events.send_query(**members).parse_error(400)["message"]
    assert [events.count_matches({"week": number}) for number in (7, 8)] == [1, 0]
    assert events.count_matches({".day": 1}) == 0
    assert events.get_rows(group_by=["week", ".week"], aggregates=["sum:week"]) == [
        ["2026-03-02T00:00:00.000000Z", 7, 7]
    ]


def test_unsupported_buckets_and_paths_are_refused_unless_they_are_extra_fields(events):
    names = ["Month", "DAY", "quarter", "date", "$.to.zip", 'to["zip"]', "tags[-1]", "tags[0:1]"]
    events.save_fields({"to": {"zip": 7}, "tags": [7]})
    for name in names:
        for members in ({"where": {name: 7}}, {"group_by": [name]}):
            assert "no selected event" in events.send_query(**members).parse_error(400)["message"]
    assert [events.count_matches({name: 7}) for name in ("tags[3]", "to.x[]")] == [0, 0]
    events.save_fields(dict.fromkeys(names, 7))
    assert all(events.count_matches({name: 7}) == 1 for name in names)


def test_query_command_matches_alike(shared_cluster, events):
    events.save_fields({"status": "lost", "to": {"zip": 'a"b'}, "n": "10"}, {"n": "4"})
    flags = ["--consistency=strong", f"--where=customer_id={events.customer_id}", "--where=N>=5"]
    output = shared_cluster.run_command("query", *flags, "--fields=Status,to.zip,x").stdout
    assert output.split() == ["STATUS", "TO.ZIP", "X", "lost", 'a"b', "-"]


@pytest.mark.parametrize("function", ["sum", "avg", "min", "max"])
def test_an_aggregate_refuses_numbers_in_another_notation(events, function):
    events.save_csv_column("volume", '"12,5"', "1.250")
    events.save_fields({"volume": 3, "status": "delivered"}, {"Weight_KG": "1,250.5"})
    for field, text in ("volume", "12,5"), ("weight_kg", "1,250.5"):
        error = events.send_query(aggregates=[f"{function}:{field}"]).parse_error(400)
        assert f'field "{field}" has the text "{text}"' in error["message"]
    assert events.get_rows(aggregates=["count:volume"]) == [[3]]
    where = {"status": "delivered"}
    assert events.get_rows(where=where, aggregates=[f"{function}:volume"]) == [[3]]


def test_a_condition_refuses_a_number_in_another_notation_that_may_match(events):
    events.save_csv_column("volume", '"12,5"')
    events.save_fields({"volume": 11, "status": "delivered"}, {"Weight_KG": "1,250"})
    events.save_fields({"sizes": ["1 250", 7]})
    for where, text in (
        ({"volume": {"gt": 10}}, "12,5"),
        ({"volume": 12.5}, "12,5"),
        ({"weight_kg": {"lt": 2}}, "1,250"),
        ({"weight_kg": 1250}, "1,250"),
        ({"sizes": {"gt": 1000}}, "1 250"),
    ):
        for members in {}, {"aggregates": ["count"]}:
            error = events.send_query(where=where, **members).parse_error(400)
            assert f'has the text "{text}"' in error["message"]
    assert events.count_matches({"volume": {"gt": 10}, "status": "delivered"}) == 1
    assert events.count_matches({"volume": {"lt": 12}}) == 1
    assert events.count_matches({"volume": "12,5"}) == 1
    assert events.count_matches({"sizes": {"gt": 5}}) == 1
    assert events.count_matches({"weight_kg": 1250, "sizes": 7}) == 0


@pytest.mark.parametrize("text", ["12,5-", "12.5-", "007", " 8", "+8", "8.", "0x8", "(8)", "8 kg"])
def test_a_sum_refuses_text_that_may_be_a_number(events, text):
    events.save_fields({"amount": 3}, {"amount": text, "Weight_KG": text})
    for aggregate in "sum:amount", "avg:amount", "sum:weight_kg":
        error = events.send_query(aggregates=[aggregate]).parse_error(400)
        assert f'has the text "{text}"' in error["message"]


@pytest.mark.parametrize(
    ("name", "value"),
    [("Weight_KG", "12 kg"), ("Weight_KG", "12,5"), ("Weight_KG", "heavy"), ("Status", True)],
)
def test_a_known_field_is_present_with_another_spelling_and_type(events, name, value):
    field = name.lower()
    events.save_fields({"dock": 1}, {"dock": 1, name: None}, {"dock": 2, name: value})
    events.save_fields(
        {"dock": 3, name: "5"}, {"dock": 3, "weight_kg": 5, "status": "lost", name: value}
    )
    rows = events.get_rows(group_by=["dock"], aggregates=[f"count:{field}"])
    assert rows == [[1, 0], [2, 1], [3, 2]]
    assert events.count_matches({field: None}) == 2


@pytest.mark.parametrize(("text", "number"), [("+8", 8), ("+1.5", 1.5), (".5", 0.5), ("-.5", -0.5)])
def test_a_plus_sign_or_a_leading_point_may_spell_a_number(events, text, number):
    events.save_csv_column("amount", text, "20")
    filters = [{"where": {"amount": condition}} for condition in (number, {"lt": 10})]
    for members in *filters, {"aggregates": ["min:amount"]}, {"aggregates": ["max:amount"]}:
        assert f'"{text}"' in events.send_query(**members).parse_error(400)["message"]
    assert events.count_matches({"amount": {"gt": 10}}) == 1
    assert events.count_matches({"amount": text}) == 1


def test_a_padded_name_or_a_wildcard_is_not_an_absent_field(shared_cluster, events):
    events.save_fields({"status": "lost", "carrier": "Railpost", " dock": 7})
    for members in {"group_by": ["status", " carrier"]}, {"aggregates": ["count:*"]}:
        assert "no selected event has" in events.send_query(**members).parse_error(400)["message"]
    assert events.get_rows(group_by=[" dock"]) == [[7, 1]]
    flags = f"--where=customer_id={events.customer_id}", "--consistency=strong", "--csv"
    result = shared_cluster.run_command("query", *flags, "--fields=status, carrier, dock")
    assert result.stdout.splitlines()[1] == "lost,Railpost,7"


def test_a_trailing_minus_may_make_a_number_negative(events):
    events.save_fields({"amount": "12,5-"}, {"amount": 3})
    for members in {"where": {"amount": {"lt": 0}}}, {"aggregates": ["min:amount"]}:
        assert '"12,5-"' in events.send_query(**members).parse_error(400)["message"]
    assert events.count_matches({"amount": {"gt": 0}}) == 1


def test_extra_column_with_only_grouped_digits_is_not_summed_as_fractions(events):
    def post_price(price, **parameters):
        body = "shipment_id;event_time;customer_id;price\n"
        body += f"{make_shipment_id()};{format_time(0)};{events.customer_id};{price}\n"
        return retry_request(lambda: events.api.post_body(body.encode(), "text/csv", **parameters))

    for parameters in {}, {"decimal_comma": "true"}:
        message = post_price("1.250", **parameters).parse_error(400)["message"]
        assert 'field "price": "1.250" is ambiguous' in message
    for delimiter in "\t|,":
        lines = [["shipment_id", "event_time", "weight_kg", "price"]]
        lines += [["a", format_time(0), '"12,5"', "1.250"]]
        body = "".join(delimiter.join(line) + "\n" for line in lines).encode()
        error = events.api.post_body(body, "text/csv").parse_error(400)
        assert 'field "price": "1.250" is ambiguous' in error["message"]
    post_price("1250", decimal_comma="true").parse_json()
    post_price("1.250", decimal_comma="false").parse_json()
    post_price("0.750").parse_json()
    assert events.get_rows(aggregates=["sum:price"]) == [[1252]]
