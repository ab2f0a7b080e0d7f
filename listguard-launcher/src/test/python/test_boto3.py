"""Tests the gateway with boto3. ExternalClientsIT runs it with a cluster's environment."""

import io
import os
import random
import unittest
import urllib.error
import urllib.parse
import urllib.request

import boto3
from botocore.config import Config
from botocore.exceptions import ClientError

BUCKET = os.environ["LISTGUARD_BUCKET"]

s3 = boto3.client(
    "s3",
    endpoint_url=os.environ["LISTGUARD_GATEWAY_ENDPOINT"],
    config=Config(signature_version="s3v4"),
)


def put_object(key, content=b"content", **options):
    return s3.put_object(Bucket=BUCKET, Key=key, Body=content, **options)["ETag"]


def read_object(key, **options):
    return s3.get_object(Bucket=BUCKET, Key=key, **options)["Body"].read()


def list_entries(operation, prefix, **options):
    pages = s3.get_paginator(operation).paginate(
        Bucket=BUCKET, Prefix=prefix, PaginationConfig={"PageSize": 2}, **options
    )
    return [name for name in pages.search("[Contents[].Key, CommonPrefixes[].Prefix][]") if name]


class GatewayTest(unittest.TestCase):
    def assert_error(self, code):
        return self.assertRaisesRegex(ClientError, rf"\({code}\)")

    def test_conditional_writes(self):
        key = "conditional/file"
        first_etag = put_object(key, b"first", IfNoneMatch="*")
        with self.assert_error("PreconditionFailed"):
            put_object(key, b"refused", IfNoneMatch="*")
        put_object(key, b"second", IfMatch=first_etag)
        with self.assert_error("PreconditionFailed"):
            put_object(key, b"refused", IfMatch=first_etag)
        with self.assert_error("PreconditionFailed"):
            read_object(key, IfMatch=first_etag)
        self.assertEqual(read_object(key, Range="bytes=1-3"), b"eco")

    def test_delete_with_false_condition_keeps_object(self):
        key = "conditional/deleted"
        put_object(key)
        with self.assertRaises(ClientError):
            s3.delete_object(Bucket=BUCKET, Key=key, IfMatch='"other"')
        reply = s3.delete_objects(Bucket=BUCKET, Delete={"Objects": [{"Key": key, "ETag": "other"}]})
        self.assertEqual([error["Code"] for error in reply["Errors"]], ["PreconditionFailed"])
        self.assertEqual(read_object(key), b"content")

    def test_delete_objects_removes_only_emptied_prefixes(self):
        keys = [f"bulk/{index % 2}/{index % 3}/{index}" for index in range(12)]
        keys += ["bulk/top", "bulk/marked/inner/file"]
        for key in keys + ["bulk/1/2/kept"]:
            put_object(key)
        keys = ["bulk/marked/", "bulk/1/", "bulk/1", "bulk//invalid", "bulk/none/file", "bulk/top"] + keys
        reply = s3.delete_objects(Bucket=BUCKET, Delete={"Objects": [{"Key": key} for key in keys]})
        self.assertEqual([deleted["Key"] for deleted in reply["Deleted"]], keys)
        self.assertEqual(list_entries("list_objects_v2", "bulk/"), ["bulk/1/2/kept"])
        self.assertEqual(list_entries("list_objects_v2", "bulk/", Delimiter="/"), ["bulk/1/"])
        self.assertEqual(list_entries("list_objects_v2", "bulk/1/", Delimiter="/"), ["bulk/1/2/"])

    def test_rename_with_false_condition_keeps_both_objects(self):
        source, destination = "renamed/source", "renamed/destination"
        put_object(source, b"source")
        destination_etag = put_object(destination, b"destination")
        for condition in (
            {"DestinationIfNoneMatch": "*"},
            {"DestinationIfNoneMatch": destination_etag},
            {"DestinationIfMatch": '"other"'},
            {"DestinationIfUnmodifiedSince": "2001-01-01"},
            {"SourceIfMatch": '"other"'},
        ):
            with self.subTest(condition), self.assertRaises(ClientError):
                s3.rename_object(Bucket=BUCKET, RenameSource=source, Key=destination, **condition)
        self.assertEqual(read_object(source), b"source")
        self.assertEqual(read_object(destination), b"destination")

    def test_both_listing_versions_use_byte_order(self):
        names = ["a b+c%20=", "a.b", "a/1", "a/2", "a/3", "a0", "b<&>", "\uff21", "\U0001f600"]
        keys = [f"order/{name}" for name in names]
        for key in reversed(keys):
            put_object(key)
        for operation in ("list_objects", "list_objects_v2"):
            with self.subTest(operation):
                self.assertEqual(list_entries(operation, "order/"), keys)
                self.assertCountEqual(
                    list_entries(operation, "order/a", Delimiter="/"),
                    ["order/a b+c%20=", "order/a.b", "order/a/", "order/a0"],
                )

    def test_continuation_token_keeps_snapshot_across_rename(self):
        keys = [f"snapshot/old/{index}" for index in range(5)]
        for key in keys:
            put_object(key)
        first_page = s3.list_objects_v2(Bucket=BUCKET, Prefix="snapshot/old/", MaxKeys=2)
        s3.rename_object(Bucket=BUCKET, RenameSource="snapshot/old/", Key="snapshot/new/")
        second_page = s3.list_objects_v2(
            Bucket=BUCKET,
            Prefix="snapshot/old/",
            ContinuationToken=first_page["NextContinuationToken"],
        )
        entries = first_page["Contents"] + second_page["Contents"]
        self.assertEqual([entry["Key"] for entry in entries], keys)
        self.assertEqual(list_entries("list_objects_v2", "snapshot/old/"), [])

    def test_job_commits_only_once(self):
        put_object("commit/job 1+%/first")
        put_object("commit/job2/second")
        options = {"Bucket": BUCKET, "Key": "commit/output/", "DestinationIfNoneMatch": "*"}
        source = urllib.parse.quote(f"{BUCKET}/commit/job 1+%/")
        s3.rename_object(RenameSource=source, **options)
        with self.assert_error("NoSuchKey"):
            s3.rename_object(RenameSource=source, **options)
        with self.assert_error("PreconditionFailed"):
            s3.rename_object(RenameSource="commit/job2/", **options)
        self.assertEqual(list_entries("list_objects_v2", "commit/output/"), ["commit/output/first"])

    def test_multipart_upload_keeps_content_and_metadata(self):
        key = "multipart/file"
        content = random.Random(1).randbytes(17 << 20)
        attributes = {"ContentType": "text/csv", "Metadata": {"job": "nightly"}}
        s3.upload_fileobj(io.BytesIO(content), BUCKET, key, ExtraArgs=dict(attributes))
        head = s3.head_object(Bucket=BUCKET, Key=key)
        self.assertEqual({name: head[name] for name in attributes}, attributes)
        self.assertTrue(read_object(key) == content)

    def test_upload_survives_deletion_of_its_last_sibling(self):
        put_object("sibling/deleted")
        url = s3.generate_presigned_url("put_object", {"Bucket": BUCKET, "Key": "sibling/uploaded"})
        # Larger than the socket buffers, so the gateway has started the file before the delete.
        chunk = bytes(24 << 20)

        def generate_body():
            yield chunk
            s3.delete_object(Bucket=BUCKET, Key="sibling/deleted")
            yield chunk

        headers = {"Content-Length": str(2 * len(chunk))}
        request = urllib.request.Request(url, generate_body(), headers, method="PUT")
        urllib.request.urlopen(request).close()
        self.assertEqual(list_entries("list_objects_v2", "sibling/"), ["sibling/uploaded"])

    def test_presigned_url_reads_only_its_key(self):
        put_object("presigned/first")
        put_object("presigned/second")
        url = s3.generate_presigned_url("get_object", {"Bucket": BUCKET, "Key": "presigned/first"})
        with urllib.request.urlopen(url) as response:
            self.assertEqual(response.read(), b"content")
        with self.assertRaisesRegex(urllib.error.HTTPError, "403"):
            urllib.request.urlopen(url.replace("/first", "/second"))

    def test_wrong_checksum_keeps_previous_version(self):
        put_object("checksum/file")
        with self.assert_error("BadDigest"):
            put_object("checksum/file", b"corrupt", ChecksumCRC32="AAAAAA==")
        self.assertEqual(read_object("checksum/file"), b"content")

    def test_invalid_keys_are_refused(self):
        for key in (".listguard/file", "invalid//file", "invalid/../file", "invalid/" + "x" * 1024):
            with self.subTest(key), self.assertRaises(ClientError):
                put_object(key)
        self.assertEqual(list_entries("list_objects_v2", "invalid/"), [])


if __name__ == "__main__":
    unittest.main()
