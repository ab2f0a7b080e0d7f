# What real S3 clients found in the gateway

The gateway had been tested only with Java clients. The first run of `ExternalClientsIT` (AWS CLI 2.36.47, boto3 1.43.107,
rclone 1.73.3, 90 s lag) passed for rclone and the Python example, and failed in three ways.

| failure | cause | fix |
| --- | --- | --- |
| `aws s3 mv` of a 17 MiB file | Before a multipart copy the CLI calls GetObjectTagging, which got 501. | Return an empty tag set for an object that exists. |
| DeleteObjects with a wrong `ETag` succeeded | Only `Key` was parsed, so the condition was dropped. | Refuse the request, as a conditional DELETE is refused. |
| A 48 MiB PUT got 503 when its directory's last file was deleted meanwhile | The gateway removes a directory with its last file, and a stream commits into the directory that it was created in. | Commit by path, with `Upload.commitAtPath`. |

For the third, two other options were considered and not built. Keeping empty directories would leave a common prefix
after `rm --recursive`, which S3 does not. Relying on the client's retry sends the whole body again, and a client of a
presigned URL may not retry at all. Small and multipart uploads already committed by path, so all three now agree.

The price is S3's own behaviour: a straggler's PUT through the gateway recreates a temporary directory that was renamed
away. It does not land in the committed directory.
