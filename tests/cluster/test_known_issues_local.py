"""Open bugs of the local commands. The README's known issues describe each."""

from harness.known_issues import mark_known_issue


@mark_known_issue("a dangling symlink gives the same ENOENT as an absent file")
def test_start_fails_if_the_config_file_is_a_dangling_symlink(cluster):
    cluster.run_command("local", "stop", "node-0")
    (cluster.directory / "node.toml").symlink_to("absent/node.toml")
    result = cluster.run_command("local", "start", "node-0", expected_exit_code=1)
    assert "node.toml" in result.stderr
