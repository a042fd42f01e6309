"""No verdict outlasts the start of the work that replaces it."""

from stored import with_checking_camera


def test_a_shard_that_runs_again_withdraws_the_merged_verdict(kestrel, environment, six, tmp_path):
    out = tmp_path / "out"

    def run_shard(shard, condition, status):
        vehicle = with_checking_camera(six, tmp_path, condition)
        campaign = "campaign", vehicle, "--seeds", 2, "--no-random-faults", "--duration", 0.1, "--examples", 0
        kestrel(*campaign, "--shard", shard, "--out", out, env=environment, status=status)

    condition = f"not __import__('os').path.exists('{tmp_path}/broken')"
    for shard in "1/2", "2/2":
        run_shard(shard, condition, 0)
    kestrel("merge", out, env=environment)
    kestrel("report", out)
    (tmp_path / "broken").touch()
    run_shard("2/2", condition, 1)
    assert not (out / "summary.json").exists() and not (out / "report.html").exists()
    assert (out / "earlier-summary.json").exists()
    kestrel("report", out, status=2)


def test_a_resume_withdraws_the_earlier_report(kestrel, six, tmp_path):
    run = "run", six, "--in-process", "--duration", 0.1, "--out", tmp_path
    kestrel(*run)
    kestrel("report", tmp_path)
    kestrel(*run, "--resume")
    assert not (tmp_path / "report.html").exists()
