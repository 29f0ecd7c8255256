"""An Airflow DAG that joins each day's clicks to its impressions, and may be retried whatever happened.

A retry runs the same command. If an earlier try has committed, though Airflow never heard of it, the command finds that result and
succeeds without work. So the command must be the same in every try: it names the run's day, and neither the time nor --overwrite.
"""

import json
import os
import subprocess
from datetime import datetime, timedelta

from airflow.sdk import dag, task
from airflow.sdk.exceptions import AirflowFailException

LAKE = os.environ.get("LAKE", "hdfs://namenode:8020/ads")

# Bad input, or a result that is too large: a person must look first. Any other failure is worth a retry.
PERMANENT_EXIT_CODES = {2, 3}


@dag(schedule="@daily", start_date=datetime(2027, 1, 1), catchup=False)
def nightly_join():
    @task(retries=3, retry_delay=timedelta(seconds=int(os.environ.get("RETRY_SECONDS", 300))))
    def join(ds=None):
        # The master, the queue and the keytab come from spark-defaults.conf, or from more options here.
        command = ["evenjoin", "join", f"{LAKE}/clicks/day={ds}", f"{LAKE}/impressions/day={ds}"]
        command += ["--on", "device_id", "--how", "full", "--out", f"{LAKE}/joined", "--partition", f"day={ds}"]
        ended = subprocess.run(command, stdout=subprocess.PIPE, text=True)
        if ended.returncode in PERMANENT_EXIT_CODES:
            raise AirflowFailException(ended.stdout)
        ended.check_returncode()
        return json.loads(ended.stdout.splitlines()[-1])

    @task
    def announce(summary):
        print(f"{summary['out']} has {summary['rows']:,} rows, of the job {summary['job_id']}.")

    announce(join())


nightly_join()
