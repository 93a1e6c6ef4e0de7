"""Operations: durable intents, such as a drain, that workflows turn into scheduled moves."""
