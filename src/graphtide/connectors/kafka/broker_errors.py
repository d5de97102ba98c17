"""Which of Kafka's errors pass by themselves, so that the request is only to be made again."""

import logging

from confluent_kafka import Consumer, KafkaError, KafkaException, Message

# The library's other errors stop a connector: after some, such as a batch that it cannot
# decompress, it goes on with the next records.
_OF_THE_LIBRARY = {
    KafkaError._TRANSPORT,
    KafkaError._RESOLVE,
    KafkaError._TIMED_OUT,
    KafkaError._TIMED_OUT_QUEUE,
    KafkaError._MSG_TIMED_OUT,
    KafkaError._ALL_BROKERS_DOWN,
    KafkaError._WAIT_COORD,
    KafkaError._MAX_POLL_EXCEEDED,  # after a long wait for the cluster
    KafkaError._ASSIGNMENT_LOST,
}
# A broker's answer moves no offset, so asking again is always safe. These only an operator mends.
_REFUSALS = {
    KafkaError.TOPIC_AUTHORIZATION_FAILED,
    KafkaError.GROUP_AUTHORIZATION_FAILED,
    KafkaError.CLUSTER_AUTHORIZATION_FAILED,
    KafkaError.TRANSACTIONAL_ID_AUTHORIZATION_FAILED,
    KafkaError.SASL_AUTHENTICATION_FAILED,
    KafkaError.UNSUPPORTED_SASL_MECHANISM,
    KafkaError.UNSUPPORTED_VERSION,
    KafkaError.UNSUPPORTED_FOR_MESSAGE_FORMAT,
    KafkaError.UNSUPPORTED_COMPRESSION_TYPE,
    KafkaError.UNSUPPORTED_ASSIGNOR,
    KafkaError.INCONSISTENT_GROUP_PROTOCOL,
    KafkaError.INVALID_GROUP_ID,
    KafkaError.INVALID_SESSION_TIMEOUT,
    KafkaError.GROUP_MAX_SIZE_REACHED,
    KafkaError.INVALID_REQUEST,
    KafkaError.INVALID_CONFIG,
    KafkaError.INVALID_PARTITIONS,
    KafkaError.INVALID_REPLICATION_FACTOR,
    KafkaError.INVALID_REPLICA_ASSIGNMENT,
    KafkaError.INVALID_REQUIRED_ACKS,
    KafkaError.INVALID_TIMESTAMP,
    KafkaError.INVALID_RECORD,
    KafkaError.INVALID_MSG_SIZE,
    KafkaError.MSG_SIZE_TOO_LARGE,
    KafkaError.RECORD_LIST_TOO_LARGE,
    KafkaError.TOPIC_EXCEPTION,  # its name is invalid
    KafkaError.POLICY_VIOLATION,
    KafkaError.OFFSET_OUT_OF_RANGE,
}

logger = logging.getLogger(__name__)


def is_passing(error: KafkaError) -> bool:
    """Whether it says that there was no answer, and not that the answer is no."""
    if error.fatal():
        return False
    if error.code() < KafkaError.UNKNOWN:  # the library's own codes lie below the protocol's
        return error.code() in _OF_THE_LIBRARY or error.retriable()
    return error.code() not in _REFUSALS


def poll_past_errors(consumer: Consumer, timeout_s: float) -> Message | None:
    """None in place of a passing error, after which the library fetches the same offset again.

    Raises `KafkaException` for a topic that is missing, since it may have to be made again.
    """
    message = consumer.poll(timeout_s)
    if message is None or not (error := message.error()) or not is_passing(error):
        return message
    if error.code() == KafkaError.UNKNOWN_TOPIC_OR_PART:
        raise KafkaException(error)
    logger.warning("waiting for Kafka: %s", error.str())
    return None
